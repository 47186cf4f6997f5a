// The chat page. $OPEN is the command that the demo printed, for a fleet that echoes. A screenshot goes to $SCREENSHOT, if that is set.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, test } from "node:test";
import { launch } from "./browser.js";

const [, demo, pins, url] = process.env.OPEN.match(/dir=(\S+)\/browser .*list=(\S+) (\S+)/);
const browser = await launch(pins);
after(() => browser.close());
browser.setDefaultTimeout(120_000);
const page = await browser.newPage();
const faults = [];
page.on("pageerror", (error) => faults.push(error));
const posts = new Set(); // those whose responses are arriving
page.on("response", (response) => response.url().includes("/ohttp") && posts.add(response.request()));
for (const end of ["requestfinished", "requestfailed"]) page.on(end, (request) => posts.delete(request));
await page.goto(url);

const box = page.getByLabel("Your question");
const answers = () => page.locator(".answer").allTextContents();
const begun = () => page.locator("[aria-busy=true] .answer:not(:empty)").waitFor();
const idle = () => page.locator("#send:enabled").waitFor();
const stop = () => page.getByRole("button", { name: "Stop" }).click().then(idle);

async function send(question) {
  await idle();
  await box.fill(question);
  await box.press("Enter");
}

const markup = `<img src=x onerror="alert(1)"> &amp; </p><script>1</script> **38 °C** 😷`;

test("text stays text, beside what was verified", async () => {
  await send(markup);
  await page.getByText("Verified: seat").click();
  assert.deepEqual([await page.locator(".question").textContent(), await answers()], [markup, [`Echo: ${markup} `]]);
  assert.equal(await page.locator(".question *, .answer *").count(), 0);
  assert.match(await page.locator("dl").innerText(), /Release\s+[0-9a-f]{64}\s+Log\s+\d+ entries/);
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
});

test("an answer that is stopped, cut or reloaded leaves only its question, in the box", async () => {
  const endings = new Map([
    ["endless, stopped", () => begun().then(() => page.getByRole("button", { name: "Stop" }).click())],
    [`cut${" word".repeat(200)}`, () => page.getByText("The answer broke off, so do not rely on it. Ask again, in the same words.", { exact: true }).waitFor()],
    ["limit", () => page.getByText(/^The answer was too long and is not complete/).waitFor()],
    ["filtered", () => page.getByText("stopped before the answer's end").waitFor()],
    ["endless, reloaded", () => begun().then(() => page.reload())],
  ]);
  for (const [question, end] of endings) {
    await send(question);
    await end();
    await idle();
    assert.deepEqual([await box.inputValue(), await answers()], [question, [`Echo: ${markup} `]]);
  }
  await send("after the reload");
  await page.getByText("Verified: seat").nth(1).waitFor();
  assert.equal((await answers())[1], "Echo: after the reload ");
});

test("a double click sends or stops once, and a streaming answer leaves the view where the user has put it", async () => {
  await idle();
  await box.fill("endless, clicked twice");
  await page.getByRole("button", { name: "Send" }).dblclick();
  const grownTo = (screens) => page.waitForFunction((n) => !(document.querySelector("[aria-busy=true]")?.scrollHeight < n * innerHeight), screens);
  await grownTo(1);
  const scrolled = () => page.getByRole("main").evaluate((view) => view.scrollTop);
  assert.ok(await scrolled() > 300);
  await page.getByRole("main").evaluate((view) => view.scrollTo(0, 0));
  await grownTo(1.5);
  assert.deepEqual([await page.getByRole("status").textContent(), await scrolled()], ["", 0]);
  await page.getByRole("button", { name: "Stop" }).dblclick({ delay: 100 });
  await idle();
  assert.deepEqual([await page.getByRole("status").textContent(), await box.inputValue()], ["Stopped.", "endless, clicked twice"]);
});

test("a question that is too long, or only spaces, stays in the box", async () => {
  for (const question of ["word ".repeat(40_001), "  "]) {
    await send(question);
    assert.deepEqual([await box.inputValue() === question, (await answers()).length], [true, 2]);
    assert.match(await page.getByRole("status").textContent(), /too long/);
  }
});

test("a reload leaves the box as it was", async () => {
  for (const edit of [() => box.fill("half a questi"), () => send("endless, deleted").then(begun).then(stop).then(() => box.fill(""))]) {
    await edit();
    const before = await box.inputValue();
    await page.reload();
    await idle();
    assert.equal(await box.inputValue(), before);
  }
});

test("Enter twice on Stop leaves the question stopped", async () => {
  await send("endless, stopped by key");
  await begun();
  await page.getByRole("button", { name: "Stop" }).press("Enter");
  await idle();
  await page.keyboard.press("Enter");
  assert.deepEqual([await box.inputValue(), await page.getByRole("status").textContent()], ["endless, stopped by key", "Stopped."]);
});

/** Plays a part of the test in a tab of its own, with a chat of its own. */
async function inNewTab(viewport, play) {
  const tab = await browser.newPage();
  await tab.setViewportSize(viewport);
  await tab.goto(url);
  await play(tab, async (question) => {
    await tab.locator("#send:enabled").waitFor();
    await tab.getByLabel("Your question").fill(question);
    await tab.keyboard.press("Enter");
  });
  await tab.close();
}

test("on a phone held sideways the notice scrolls away, and an answer's end leaves the view alone", () =>
  inNewTab({ width: 568, height: 320 }, async (tab, ask) => {
    const view = tab.getByRole("main");
    await ask("word ".repeat(1500));
    await tab.locator(".answer:not(:empty)").waitFor();
    assert.ok((await view.boundingBox()).height > 160);
    assert.ok((await tab.locator("#development").boundingBox()).y < 0);
    const wasBusy = await view.evaluate((main) => (main.scrollTo(0, 0), main.querySelector("[aria-busy=true]") !== null));
    await tab.getByText("Verified: seat").waitFor();
    assert.deepEqual([wasBusy, await view.evaluate((main) => main.scrollTop)], [true, 0]);
  }));

test("a refusal shows its words, and an error plain sentences, on a narrow screen", () =>
  inNewTab({ width: 320, height: 568 }, async (tab, ask) => {
    await ask("refuse");
    await tab.getByText("Verified: seat").click();
    assert.equal(await tab.locator(".answer").textContent(), "I cannot help with that.");
    await ask("fail");
    await tab.locator("#status.failed").waitFor();
    assert.equal(await tab.getByRole("status").textContent(), "The service could not read that question. Try other words, or another photo.");
    assert.equal(await tab.evaluate(() => document.documentElement.scrollWidth), 320);
  }));

test("an answer goes on when its relay is killed", async () => {
  posts.clear();
  await send("endless, through a death");
  await begun();
  while (posts.size !== 1) await page.waitForTimeout(20);
  const { host } = new URL([...posts][0].url());
  const relay = JSON.parse(fs.readFileSync(`${demo}/cluster/processes.json`)).find(({ role, addr }) => role === "relay" && addr === host);
  process.kill(relay.pid, "SIGKILL");
  const before = (await answers())[2];
  // That is far more than could have been on its way.
  await page.waitForFunction((length) => !(document.querySelector("[aria-busy=true] .answer")?.textContent.length < length), before.length + 1500);
  assert.equal(await page.getByRole("status").textContent(), "");
  const answer = (await answers())[2];
  assert.equal(answer, "".padEnd(answer.length, "Echo: endless, through a death "));
  assert.deepEqual(faults, []);
});
