// What only a browser must do. $DEVICE is a device.json.
import assert from "node:assert/strict";
import fs from "node:fs";
import { after, test } from "node:test";
import { browserFor } from "./browser.js";

const device = { config: fs.readFileSync(process.env.DEVICE, "utf8"), state: "shared" };
const browser = await browserFor(JSON.parse(device.config));
after(browser.close);

// By chance, tabs with states of their own pass once in 4^8 times.
test("tabs share one state, even if one is closed while it holds the lock", async () => {
  const [holder, ...tabs] = [await browser.tab(), await browser.tab(), await browser.tab()];
  await holder.page.evaluate(() => new Promise((held) => navigator.locks.request("blindlot:shared", () => new Promise(() => held()))));
  const status = tabs[0].call("status", device);
  while (await holder.page.evaluate(async () => (await navigator.locks.query()).pending.length === 0)) await holder.page.waitForTimeout(50);
  await holder.page.close();
  assert.equal((await status).tokens, 0);

  const ask = async (tab, chat, text) => {
    const outcome = await tab.call("play", { ...device, chat, text: text + chat });
    assert.ok(outcome.whole, outcome.message);
    return outcome.seat;
  };
  for (let i = 0; i < 4; i++) {
    const [a, b] = [`a${i}`, `b${i}`];
    const seats = await Promise.all([ask(tabs[0], a, "one"), ask(tabs[1], b, "two")]);
    assert.deepEqual(await Promise.all([ask(tabs[1], a, "three"), ask(tabs[0], b, "four")]), seats);
  }
});

// The state holds 64 idle chats, so the first 8 of these lie in pages. A client that forgot them passes once in 4^8 times.
test("chats that have left the state for its pages keep their seats in another tab", async () => {
  const tabs = [await browser.tab(), await browser.tab()];
  const seatOf = async (tab, n, text) => {
    const outcome = await tab.call("play", { ...device, state: "many", chat: `chat ${n}`, text: text + n });
    assert.ok(outcome.whole, outcome.message);
    return outcome.seat;
  };
  const seats = [];
  for (let n = 0; n < 72; n++) seats.push(await seatOf(tabs[0], n, "first"));
  for (let n = 0; n < 8; n++) assert.equal(await seatOf(tabs[1], n, "second"), seats[n]);
});

test("taking the lock reads no page of the chats that a browser once had", async () => {
  const { page } = await browser.tab();
  const got = await page.evaluate(async () => {
    const { openRecords } = await import("/node_modules/@larchmere/blindlot/indexeddb.js");
    const records = await openRecords("pages");
    let release = await records.lock();
    await Promise.all(["state", "ties-000", "ties-fff"].map((name, i) => records.save(name, new Uint8Array([i]))));
    release();
    await null; // The lock is let go in a microtask.
    const { getAll } = IDBObjectStore.prototype;
    let read = 0;
    IDBObjectStore.prototype.getAll = function (...args) {
      const request = getAll.apply(this, args);
      request.addEventListener("success", () => (read += request.result.length));
      return request;
    };
    release = await records.lock();
    const loaded = await Promise.all(["state", "ties-fff", "ties-001"].map(async (name) => (await records.load(name))?.[0] ?? "none"));
    release();
    return { read, loaded };
  });
  assert.deepEqual(got, { read: 1, loaded: [0, 2, "none"] });
});

test("questions wait for the places that another tab has, which leave room for a relay's loss", async () => {
  const [holder, asker] = [await browser.tab(), await browser.tab()];
  const places = 6 * (JSON.parse(device.config).relays.length - 1);
  await holder.page.evaluate(async (places) => {
    const { takePlace } = await import("/node_modules/@larchmere/blindlot/places.js");
    for (let n = 0; n < places; n++) await takePlace(places, new AbortController().signal);
  }, places);
  let answers;
  const asked = asker.call("openAllThenRead", device, 2 * places).then((all) => (answers = all));
  const waiting = () => holder.page.evaluate(async () => (await navigator.locks.query()).pending.filter(({ name }) => name === "blindlot-place-queue").length);
  while (!answers && (await waiting()) < 2 * places - 1) await holder.page.waitForTimeout(50);
  assert.equal(answers, undefined);
  await holder.page.close();
  for (const events of await asked) assert.match(events, /data: \[DONE]\n\n$/);
});

test("collecting garbage does not cancel an answer that the app can still read", async () => {
  const { call } = await browser.tab();
  assert.match(await call("readAfterCollection", device), /data: \[DONE]\n\n$/);
});

test("a database of version 1 opens whole, and a newer one is refused", async () => {
  const { page, call } = await browser.tab();
  const config = fs.readFileSync("testdata/v1/device.json", "utf8");
  const records = fs.readdirSync("testdata/v1/indexeddb").map((key) => [key, [...fs.readFileSync(`testdata/v1/indexeddb/${key}`)]]);
  for (const version of [1, 2]) {
    await page.evaluate(([version, records]) => new Promise((resolve) => {
      const request = indexedDB.open(`blindlot:v${version}`, version);
      request.onupgradeneeded = () => {
        const store = request.result.createObjectStore("records");
        for (const [key, bytes] of records) store.put(new Uint8Array(bytes), key);
      };
      request.onsuccess = () => resolve(request.result.close());
    }), [version, records]);
  }
  const { tokens, dailyQuota, redraws } = await call("status", { config, state: "v1" });
  assert.deepEqual({ tokens, dailyQuota, redraws }, { tokens: 7, dailyQuota: 100_000_000, redraws: 4 });
  assert.equal((await call("play", { config, state: "v2", chat: "", text: "q" })).code, "update-app");
});

test("a page of another origin reaches nothing", async () => {
  const { call } = await browser.tab("http://other.localhost");
  assert.equal((await call("play", { ...device, chat: "", text: "q" })).code, "unavailable");
});

test("a browser that has no network is offline", async (t) => {
  const { page, call } = await browser.tab();
  const ask = (chat) => call("play", { ...device, state: "offline", chat, text: "q" });
  assert.ok((await ask("before")).whole);
  await page.context().setOffline(true);
  t.after(() => page.context().setOffline(false));
  assert.equal((await ask("after")).code, "offline");
});

test("taking the lock reads no receipt of a named answer, and each can still be loaded", async () => {
  const { page } = await browser.tab();
  const seen = await page.evaluate(async () => {
    const { openRecords } = await import("/node_modules/@larchmere/blindlot/indexeddb.js");
    const [writer, reader] = [await openRecords("receipts"), await openRecords("receipts")];
    const names = ["answer-000", "answer-fff", "answers", "state", "ties-00"];
    for (const [i, name] of names.entries()) await writer.save(name, Uint8Array.of(i));
    (await reader.lock())();
    const loads = names.map((name) => reader.load(name));
    return { readAtOnce: names.filter((_, i) => !(loads[i] instanceof Promise)), values: (await Promise.all(loads)).map(([value]) => value) };
  });
  assert.deepEqual(seen, { readAtOnce: ["answers", "state"], values: [0, 1, 2, 3, 4] });
});
