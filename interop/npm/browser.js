// Starts Chromium with a page of this folder, which imports the package and OpenAI's SDK as they were installed.
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { connect } from "node:tls";
import { chromium } from "playwright-core";

const imports = { openai: "/node_modules/openai/index.mjs", "@larchmere/blindlot": "/node_modules/@larchmere/blindlot/browser.js" };

/** Launches a browser that trusts the given keys, and can look up no name. */
export function launch(pins, rules = []) {
  const resolver = [...rules, "MAP * ~NOTFOUND", "EXCLUDE 127.0.0.1"];
  return chromium.launchPersistentContext("", {
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--js-flags=--expose-gc", `--ignore-certificate-errors-spki-list=${pins}`, `--host-resolver-rules=${resolver}`],
  });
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
  if (pathname === "/") return response.end(`<!doctype html><script type="importmap">${JSON.stringify({ imports })}</script>`);
  response.setHeader("Content-Type", pathname.endsWith(".wasm") ? "application/wasm" : "text/javascript");
  readFile(`.${pathname}`).then((file) => response.end(file), () => response.writeHead(404).end());
}

/** Returns a browser that trusts those servers of a device.json that are in reach. */
export async function browserFor({ relays, issuers, tls_roots }) {
  const server = createServer(serveFile).listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  const pins = await Promise.all([relays, issuers].flat().map((url) => pinOf(url, tls_roots).catch(() => [])));
  const context = await launch(pins.flat(), [`MAP *.localhost 127.0.0.1:${server.address().port}`]);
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
