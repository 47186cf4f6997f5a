// Starts Chromium with a page of this folder, which imports the package and OpenAI's SDK as they were installed.
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { connect } from "node:tls";
import { chromium } from "playwright-core";

const imports = {
  openai: "/node_modules/openai/index.mjs",
  "@larchmere/blindlot": "/node_modules/@larchmere/blindlot/browser.js",
  "@hyzyla/pdfium/browser/base64": "/node_modules/@hyzyla/pdfium/dist/index.esm.base64.js",
  "libheif-js/": "/node_modules/libheif-js/",
};
const emptyPage = `<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`;

/** Returns the flags of a browser that trusts the given keys, and can look up no name. */
function flags(pins, rules) {
  const resolver = [...rules, "MAP * ~NOTFOUND", "EXCLUDE 127.0.0.1"];
  return ["--disable-gpu", "--js-flags=--expose-gc", `--ignore-certificate-errors-spki-list=${pins}`, `--host-resolver-rules=${resolver}`];
}

export function launch(pins, rules = []) {
  return chromium.launchPersistentContext("", { executablePath: process.env.CHROMIUM, args: flags(pins, rules) });
}

async function pinOf(server, ca) {
  const { hostname: host, port } = new URL(server);
  const socket = connect({ host, port, ca });
  await once(socket, "secureConnect");
  const key = socket.getPeerX509Certificate().publicKey.export({ type: "spki", format: "der" });
  socket.destroy();
  return createHash("sha256").update(key).digest("base64");
}

function serveFile({ url }, response) {
  const { pathname } = new URL(url, "http://app.localhost");
  if (pathname === "/") return response.end(emptyPage);
  response.setHeader("Content-Type", pathname.endsWith(".wasm") ? "application/wasm" : "text/javascript");
  readFile(`.${pathname}`).then((file) => response.end(file), () => response.writeHead(404).end());
}

/** Serves the app's origin. It returns the pins of those servers of a device.json that are in reach, and the rules that lead to that origin. */
async function serveApp({ relays, issuers, tls_roots }, handler) {
  const server = createServer(handler).listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  const pins = await Promise.all([relays, issuers].flat().map((url) => pinOf(url, tls_roots).catch(() => [])));
  return [pins.flat(), [`MAP *.localhost 127.0.0.1:${server.address().port}`]];
}

/**
 * Runs a script in a browser as users have it: Playwright attaches DevTools, which record every request.
 * The script's posts to /exchange go to that function. It returns the function that ends the browser.
 */
export async function plainBrowserFor(device, script, exchange) {
  const site = await serveApp(device, async (request, response) => {
    if (request.url === "/") response.end(`${emptyPage}<script type="module">${script}</script>`);
    else if (request.url === "/exchange") response.end(await exchange(await text(request)));
    else serveFile(request, response);
  });
  const profile = await mkdtemp("profile-"); // The tests remove their whole folder.
  const args = ["--headless", "--no-sandbox", "--no-first-run", "--no-proxy-server", "--disable-background-networking", `--user-data-dir=${profile}`];
  const browser = spawn(process.env.CHROMIUM, [...args, ...flags(...site), "http://app.localhost"], { stdio: "ignore" });
  return () => browser.kill();
}

/** Returns a browser that trusts those servers of a device.json that are in reach. */
export async function browserFor(device) {
  const context = await launch(...(await serveApp(device, serveFile)));
  return {
    close: () => context.close(),
    async tab(origin = "http://app.localhost") {
      const page = await context.newPage();
      await page.goto(origin, { timeout: 0 });
      /** Calls a function of app.js in the tab. */
      const call = (name, ...args) => page.evaluate(async ([name, args]) => (await import("/app.js"))[name](...args), [name, args]);
      return { page, call };
    },
  };
}
