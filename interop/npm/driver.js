// Makes the calls of cases_test.go. Its argument is "node" or "chromium".
import { readFileSync } from "node:fs";
import { devNull } from "node:os";
import { createInterface } from "node:readline";
import * as app from "./app.js";
import { browserFor } from "./browser.js";

function underNode() {
  process.on("worker", (worker) => (globalThis.killWorker = () => worker.terminate()));
  return { call: (name, ...args) => app[name](...args), close: app.closeAll };
}

async function inChromium(device) {
  const browser = await browserFor(device);
  const { page, call } = await browser.tab();
  let worker;
  page.on("worker", (newest) => (worker = newest));
  // A page is told of its worker's death only by an uncaught error, as when Go panics or runs out of memory.
  await page.exposeFunction("killWorker", () => worker.evaluate(() => reportError(new Error("killed"))).catch(() => undefined));
  // A browser that resists fingerprinting falsifies what is read from a canvas.
  await page.evaluate(() => void (globalThis.OffscreenCanvasRenderingContext2D.prototype.putImageData = () => undefined));
  // A database without the package's store stands for the folder that cannot be used.
  await page.evaluate((name) => new Promise((resolve) => (indexedDB.open(name, 1).onsuccess = resolve)), `blindlot:${devNull}`);
  return { call, close: browser.close };
}

const places = new Map(); // one for each fleet
let lastState;
for await (const line of createInterface(process.stdin)) {
  const call = JSON.parse(line);
  call.config = readFileSync(call.config, "utf8");
  const device = JSON.parse(call.config);
  if (!places.has(device.tls_roots)) places.set(device.tls_roots, process.argv[2] === "node" ? underNode() : await inChromium(device));
  const place = places.get(device.tls_roots);
  if (call.state !== lastState) await place.call("closeAll");
  lastState = call.state;
  console.log(JSON.stringify(await place.call("play", call)));
}
for (const place of places.values()) await place.close();
