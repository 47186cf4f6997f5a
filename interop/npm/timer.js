// Times the request in each file that is named on standard input. Its arguments are "node", "chromium" or "plain", a device.json and a state.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import * as app from "./app.js";
import { browserFor, plainBrowserFor } from "./browser.js";

const [where, path, state] = process.argv.slice(2);
const device = { config: readFileSync(path, "utf8"), state };
const files = createInterface(process.stdin)[Symbol.asyncIterator]();

if (where === "plain") {
  const script = `import { time } from "/app.js";
    for (let body = ""; ; ) body = await time(${JSON.stringify(device)}, await (await fetch("/exchange", { method: "POST", body })).text());`;
  const close = await plainBrowserFor(JSON.parse(device.config), script, async (timed) => {
    if (timed) console.log(timed);
    const { done, value: file } = await files.next();
    return done ? new Promise(close) : readFileSync(file); // The last post gets no reply.
  });
} else {
  const browser = where === "chromium" ? await browserFor(JSON.parse(device.config)) : undefined;
  const tab = await browser?.tab();
  for await (const file of files) {
    const request = readFileSync(file, "utf8");
    console.log(await (tab ? tab.call("time", device, request) : app.time(device, request)));
  }
  await browser?.close();
}
