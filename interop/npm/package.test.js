// What only this package must do, under Node.js. $POOLS is the device.json of a fleet with two pools, and $ECHO that of one that echoes.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import dns from "node:dns/promises";
import { once } from "node:events";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import net from "node:net";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createOpenAI } from "@ai-sdk/openai";
import { advice, answerHeaders, BlindlotError, chatHeaders, codeOf, connect, isRefusal } from "@larchmere/blindlot";
import { generateText, streamText } from "ai";
import OpenAI from "openai";

const deviceIn = (path) => JSON.parse(fs.readFileSync(path));
const newFolder = () => fs.mkdtempSync(`${process.env.STATES}/Zoë's ${"long ".repeat(30)}`);
const pools = await connect({ config: deviceIn(process.env.POOLS), state: newFolder() });
const echo = await connect({ config: deviceIn(process.env.ECHO), state: newFolder() });
after(() => Promise.all([pools.close(), echo.close()]));

const hasCode = (code) => (error) => codeOf(error) === code;

function post(client, content, { stream, signal } = {}) {
  return client.fetch("chat/completions", { method: "POST", signal, body: JSON.stringify({ stream, messages: [{ role: "user", content }] }) });
}

test("the codes are those of the Go client", () => {
  const [refusals, others] = fs.readFileSync(process.env.CODES, "utf8").match(/^const \([^]*?^\)/gm).map((block) => block.match(/(?<=Code = ")[^"]+/g));
  for (const code of [...refusals, ...others]) {
    assert.equal(codeOf({ code }), code);
    assert.equal(isRefusal(code), refusals.includes(code));
  }
  assert.equal(codeOf({ code: "ENOENT" }), undefined);
});

test("the advice is that of the Go client", () => {
  const source = fs.readFileSync(process.env.CODES, "utf8");
  const codes = [...source.matchAll(/(\w+) +Code = "(.*)"/g)];
  assert.ok(codes.length > 20);
  for (const [, name, code] of codes) assert.equal(advice(code), new RegExp(`\t${name}: +"(.*)",`).exec(source)?.[1] ?? "");
});

test("a name that is no string is refused", () => {
  for (const headers of [chatHeaders, answerHeaders]) {
    for (const name of [7, 121, null, undefined, { id: 1 }]) assert.throws(() => headers(name), /a name must be a string/);
  }
});

test("a model chooses its pool", async () => {
  const sdk = new OpenAI({ apiKey: "unused", fetch: pools.fetch });
  assert.deepEqual((await sdk.models.list()).data.map(({ id }) => id), ["large", "maker/small"]);
  assert.equal((await sdk.models.retrieve("maker/small")).id, "maker/small");
  const { _request_id } = await sdk.responses.create({ model: "maker/small", input: "q" });
  assert.equal((await pools.details(_request_id)).pool, "second");
  assert.equal(await pools.details("req_none"), undefined);
  await assert.rejects(sdk.responses.create({ model: "gpt", input: "q" }), hasCode("unknown-model"));
});

test("a request that is too long for the model is rejected, whatever OpenAI calls that", async () => {
  const sdk = new OpenAI({ apiKey: "unused", fetch: echo.fetch });
  const error = await sdk.chat.completions.create({ model: "any", messages: [{ role: "user", content: "too long" }] }).catch((thrown) => thrown);
  assert.deepEqual([codeOf(error), error.code], ["rejected", "context_length_exceeded"]);
});

test("Vercel's SDK gets whole answers, or their codes", async () => {
  const vercel = createOpenAI({ apiKey: "unused", fetch: echo.fetch });
  async function streamed(model, prompt) {
    let text = "";
    for await (const part of streamText({ model, prompt, onError() {} }).fullStream) {
      if (part.type === "error") throw part.error;
      if (part.type === "text-delta") text += part.text;
    }
    return text;
  }
  // Through the Responses API it sends a list of parts, which the model echoes as Go prints it.
  const model = vercel.chat("any");
  for (const [either, answer] of [[model, "Echo: whole "], [vercel("any"), "Echo: [map[text:whole type:text]] "]]) {
    assert.equal((await generateText({ model: either, prompt: "whole" })).text, answer);
    assert.equal(await streamed(either, "whole"), answer);
  }
  await assert.rejects(generateText({ model, prompt: "fail" }), hasCode("rejected"));
  await assert.rejects(streamed(model, `cut${" word".repeat(200)}`), hasCode("interrupted"));
});

test("the body of a cut answer cannot be read to an end", async () => {
  const response = await post(echo, `cut${" raw".repeat(200)}`, { stream: true });
  await assert.rejects(response.text(), (error) => error instanceof BlindlotError && error.code === "interrupted");
});

test("a deadline in mid-answer ends no loop of OpenAI's SDK quietly", async () => {
  // Without the SDK's version its helpers stream too.
  const { chat, responses } = new OpenAI({ apiKey: "unused", fetch: echo.fetch, defaultHeaders: { "X-Stainless-Package-Version": null } });
  const turn = { model: "any", stream: true, messages: [{ role: "user", content: "endless" }] };
  const input = { model: "any", stream: true, input: "endless" };
  const byTheHelper = (error) => error instanceof OpenAI.APIUserAbortError;
  for (const [open, thrown] of [
    [(options) => chat.completions.create(turn, options), hasCode("canceled")],
    [(options) => responses.create(input, options), hasCode("canceled")],
    [(options) => chat.completions.stream(turn, options), byTheHelper],
    [(options) => chat.completions.runTools({ ...turn, tools: [] }, options), byTheHelper],
    [(options) => responses.stream(input, options), byTheHelper],
  ]) {
    const deadline = new AbortController();
    await assert.rejects(async () => {
      for await (const event of await open({ signal: deadline.signal })) deadline.abort(new DOMException(`at ${event}`, "TimeoutError"));
    }, thrown, String(open));
  }
});

// By chance, a client that draws again passes once in 4^11 times.
test("an answer that came and was left unread wins no new draw", async () => {
  const seats = new Set();
  for (let i = 0; i < 12; i++) {
    const app = new AbortController();
    const response = await post(pools, "unread", { signal: app.signal });
    assert.equal(response.status, 200);
    seats.add(response.headers.get("Blindlot-Seat"));
    if (i % 2) await response.body.cancel();
    else app.abort();
  }
  assert.equal(seats.size, 1);
});

test("aborting and closing fail an open answer, and free its node", async () => {
  const client = await connect({ config: deviceIn(process.env.ECHO), state: newFolder() });
  const app = new AbortController();
  const aborted = assert.rejects((await post(client, "endless", { stream: true, signal: app.signal })).text(),
    (error) => error.code === "canceled" && error.cause.name === "AbortError");
  const closed = assert.rejects((await post(client, "endless too", { stream: true })).text(), hasCode("canceled"));
  app.abort();
  await Promise.all([aborted, closed, client.close(), client.close()]);
  await assert.rejects(post(client, "late"), hasCode("canceled"));
  while ((await (await post(echo, "working")).json()).choices[0].message.content !== "0 ") await sleep(100);
});

/** Returns another URL for a relay, on a link that takes 100 ms to the phone. */
async function slowly(t, relay) {
  const url = new URL(relay);
  const { hostname, port } = url;
  const link = net.createServer((phone) => {
    const server = net.connect(Number(port), hostname);
    phone.on("error", () => server.destroy()).pipe(server);
    server.on("error", () => phone.destroy()).on("data", (bytes) => setTimeout(() => phone.write(bytes), 100));
  }).listen(0, hostname);
  await once(link, "listening");
  t.after(() => link.close());
  url.port = String(link.address().port);
  return url.href.replace(/\/$/, "");
}

test("a script that leaves an answer and ends by itself frees the node", async (t) => {
  // Without a cancel, the node would go on for a minute.
  const config = { ...deviceIn(process.env.ECHO), linger: "60s" };
  config.relays = await Promise.all(config.relays.map((relay) => slowly(t, relay)));
  const script = spawn(process.execPath, ["--input-type=module", "-e", `
    import { connect } from "@larchmere/blindlot";
    const client = await connect({ config: process.argv[1], state: process.argv[2] });
    const response = await client.fetch("responses", { method: "POST", body: '{"input":"endless","stream":true}' });
    await response.body.cancel();
    process.exitCode = response.ok ? 0 : 1;`, JSON.stringify(config), newFolder()], { stdio: "inherit" });
  assert.deepEqual(await once(script, "exit"), [0, null]);
  const limit = Date.now() + 30_000;
  while ((await (await post(echo, "working")).json()).choices[0].message.content !== "0 ") {
    assert.ok(Date.now() < limit, "the node is still writing");
    await sleep(100);
  }
});

test("the app supplies the account's JWT, and a copied folder has no redraws", async () => {
  const { account_token: jwt, ...config } = deviceIn(process.env.POOLS);
  const [state, copy] = [newFolder(), newFolder()];
  let signedIn = false;
  const client = await connect({ config, state, accountToken: async () => (signedIn ? jwt : null) });
  assert.equal(codeOf(await (await post(client, "q")).json()), "unauthorized");
  signedIn = true;
  assert.equal(codeOf(await (await post(client, "q")).json()), undefined);
  await client.close();

  fs.cpSync(state, copy, { recursive: true, preserveTimestamps: true });
  for (const folder of [state, copy]) {
    const later = await connect({ config, state: folder });
    assert.equal((await later.status()).redraws > 0, folder === state);
    await later.close();
  }
});

test("a folder of version 1 opens whole, and a newer one is left alone", async () => {
  const [config, state] = [deviceIn("testdata/v1/device.json"), newFolder()];
  fs.cpSync("testdata/v1/folder", state, { recursive: true });
  const client = await connect({ config, state });
  const { tokens, dailyQuota } = await client.status();
  await client.close();
  assert.deepEqual({ tokens, dailyQuota }, { tokens: 7, dailyQuota: 100_000_000 });

  fs.renameSync(`${state}/npm/version-1`, `${state}/npm/version-2`);
  const files = () => fs.readdirSync(`${state}/npm`).map((name) => [name, fs.readFileSync(`${state}/npm/${name}`)]);
  const before = files();
  await assert.rejects(connect({ config, state }), hasCode("update-app"));
  assert.deepEqual(files(), before);
});

test("the folder's lock excludes other processes, outlasts a pause, and ends with a kill", async () => {
  const folder = newFolder();
  const start = (script) => spawn(process.execPath, ["--input-type=module", "-e", `
    import fs from "node:fs";
    import { folderLock } from "./node_modules/@larchmere/blindlot/folder-lock.js";
    const lock = folderLock(process.argv[1]), count = process.argv[1] + "/count";
    ${script}`, folder], { stdio: ["ignore", "pipe", "inherit"] });
  fs.writeFileSync(`${folder}/count`, "0");
  const holder = start(`await lock(); console.log("held");`);
  await once(holder.stdout, "data");
  holder.kill("SIGSTOP");
  const counters = Array.from({ length: 4 }, () => start(`
    console.log("started");
    for (let i = 0; i < 100; i++) {
      const release = await lock();
      await fs.promises.writeFile(count, String(Number(await fs.promises.readFile(count)) + 1));
      await release();
    }`));
  const ended = Promise.all(counters.map((counter) => once(counter, "exit")));
  await Promise.all(counters.map((counter) => once(counter.stdout, "data")));
  await sleep(200);
  const whilePaused = fs.readFileSync(`${folder}/count`, "utf8");
  holder.kill("SIGKILL");
  await ended;
  assert.deepEqual([whilePaused, fs.readFileSync(`${folder}/count`, "utf8"), fs.readdirSync(folder)], ["0", "400", ["count"]]);
});

test("large questions take turns, and one that is aborted gives up its own", async () => {
  const large = (last, signal) => echo.fetch("chat/completions", {
    method: "POST", signal, body: JSON.stringify({ messages: [{ role: "user", content: last }] }).padEnd(7 << 20),
  });
  const app = new AbortController();
  const first = assert.rejects(large("endless, and large", app.signal));
  const working = async () => (await (await post(echo, "working")).json()).choices[0].message.content;
  while ((await working()) === "0 ") await sleep(50);
  const second = large("second").then(({ ok }) => ok && app.signal.aborted);
  await Promise.race([second, sleep(2000)]);
  app.abort();
  await first;
  assert.ok(await second);
});

test("a long NO_PROXY and an added authority are followed", () => {
  const { tls_roots: roots, ...config } = deviceIn(process.env.POOLS);
  const state = newFolder();
  fs.writeFileSync(`${state}/added.pem`, roots);
  const exempt = Array.from({ length: 1000 }, (_, n) => `10.20.${n >> 8}.${n & 255}`).join();
  const printed = execFileSync(process.execPath, ["--input-type=module", "-e", `
    import { connect } from "@larchmere/blindlot";
    const client = await connect({ config: process.argv[1], state: process.argv[2] });
    const response = await client.fetch("responses", { method: "POST", body: '{"input":"q"}' });
    console.log(response.ok || await response.text());`, JSON.stringify(config), state,
  ], { env: { NODE_EXTRA_CA_CERTS: `${state}/added.pem`, no_proxy: exempt, NO_PROXY: exempt }, encoding: "utf8" });
  assert.equal(printed, "true\n");
});

test("a slow address is awaited when a later one has no route", async (t) => {
  const server = net.createServer((socket) => socket.end("hello")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const { connect: reach } = net.Socket.prototype;
  t.mock.method(dns, "lookup", async () => [{ address: "127.0.0.1" }, { address: "::1" }]);
  t.mock.method(net.Socket.prototype, "connect", function (port, address) {
    if (address === "127.0.0.1") setTimeout(() => this.destroyed || reach.call(this, port, address), 600);
    else this.destroy(new Error("no route"));
    return this;
  });
  syncBuiltinESMExports();
  t.after(() => server.close());
  const socket = (await import("./node_modules/@larchmere/blindlot/node-dial.js")).dial("relay.invalid", server.address().port);
  assert.equal(String(await socket.read()), "hello");
  socket.close();
});

for (const folder of ["node_modules/.vite/deps", "app/node_modules/.vite/deps"]) {
  test(`a copy in ${folder} asks Vite's resolver for the worker`, async (t) => {
    fs.cpSync("node_modules/@larchmere/blindlot", folder, { recursive: true, filter: (file) => !/worker|\.wasm$/.test(file) });
    globalThis.Worker = function (url) {
      const name = /\/@id\/(.*)\?worker_file/.exec(url)?.[1];
      throw new Error(name && fs.existsSync(new URL(import.meta.resolve(name))) ? "found" : `no ${url}`);
    };
    t.after(() => delete globalThis.Worker);
    const copy = await import(`./${folder}/browser.js`);
    await assert.rejects(copy.connect({ config: "{}", state: "s" }), { message: "found" });
  });
}
