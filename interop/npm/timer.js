// Times the request in each file that is named on standard input. Its arguments are "node" or "chromium", a device.json and a state.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as app from "./app.js";
import { browserFor } from "./browser.js";

const [where, path, state] = process.argv.slice(2);
const device = { config: readFileSync(path, "utf8"), state };
const browser = where === "chromium" ? await browserFor(JSON.parse(device.config)) : undefined;
const tab = await browser?.tab();
for await (const file of createInterface(process.stdin)) {
  const request = readFileSync(file, "utf8");
  console.log(await (tab ? tab.call("time", device, request) : app.time(device, request)));
}
await browser?.close();
