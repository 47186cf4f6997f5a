// No loop over a cut or aborted answer may end without an exception, in the SDKs of version $MAJOR.
// $ECHO is the device.json of a fleet that echoes, $PROXY the URL of a proxy for it, and $DOCS the manual's folder.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createOpenAI } from "@ai-sdk/openai";
import { chatHeaders, codeOf, connect } from "@larchmere/blindlot";
import { streamText } from "ai";
import OpenAI from "openai";
import { VERSION } from "openai/version";

assert.equal(VERSION.split(".")[0], process.env.MAJOR);
const client = await connect({ config: fs.readFileSync(process.env.ECHO), state: process.env.STATE });
after(() => client.close());

const settings = { apiKey: "unused", maxRetries: 0, defaultHeaders: chatHeaders("cuts") };
const ways = { package: new OpenAI({ ...settings, fetch: client.fetch }), proxy: new OpenAI({ ...settings, baseURL: process.env.PROXY }) };
const turn = (content) => [{ role: "user", content }];
const plainLoops = {
  "chat.completions.create": (ai, text, options) => ai.chat.completions.create({ model: "any", messages: turn(text), stream: true }, options),
  "responses.create": (ai, input, options) => ai.responses.create({ model: "any", input, stream: true }, options),
};
const helpers = {
  "chat.completions.stream": (ai, text, options) => ai.chat.completions.stream({ model: "any", messages: turn(text) }, options),
  "chat.completions.runTools": (ai, text, options) => ai.chat.completions.runTools({ model: "any", messages: turn(text), tools: [], stream: true }, options),
  "responses.stream": (ai, input, options) => ai.responses.stream({ model: "any", input }, options),
};
const bodies = { "awaits nothing": () => undefined, awaits: () => sleep(20) };
const cut = `cut${" word".repeat(60)}`;
const textOf = (event) => event.delta ?? event.choices?.[0]?.delta.content ?? "";
const hasCode = (code) => (error) => codeOf(error) === code;
// At a cut connection, the fetch of Node.js drops what a slow loop has not read, and with it the event that has the code.
const brokeOff = (error) => codeOf(error) === "interrupted" || error.message === "terminated";

async function read(stream, body) {
  let text = "";
  for await (const event of await stream) {
    text += textOf(event);
    const work = body(text);
    if (work) await work;
  }
  return text;
}

for (const [way, ai] of Object.entries(ways)) {
  for (const [name, open] of Object.entries({ ...plainLoops, ...helpers })) {
    for (const [pace, body] of Object.entries(bodies)) {
      test(`${way}, ${name}, a loop that ${pace}: an answer is whole, or throws`, async () => {
        await assert.rejects(read(open(ai, cut), body), brokeOff);
        assert.equal(await read(open(ai, "all of it"), body), "Echo: all of it ");
      });
    }
  }
}

for (const [pace, body] of Object.entries(bodies)) {
  for (const [name, open] of Object.entries(plainLoops)) {
    for (const [when, schedule] of Object.entries({ "in its body": (abort) => abort(), "by a timer": (abort) => setTimeout(abort, 7) })) {
      test(`package, ${name}, a loop that ${pace}: an abort ${when} throws`, async () => {
        const app = new AbortController();
        const stream = await open(ways.package, "endless", { signal: app.signal });
        const heard = once(stream.controller.signal, "abort");
        await assert.rejects(read(stream, (text) => (text && schedule(() => app.abort()), body())), hasCode("canceled"));
        assert.ok(app.signal.aborted && stream.controller.signal.aborted);
        await heard;
      });
    }
  }
  for (const [way, ai] of Object.entries(ways)) {
    for (const [name, open] of Object.entries(helpers)) {
      test(`${way}, ${name}, a loop that ${pace}: a timeout throws`, async () => {
        await assert.rejects(read(open(ai, "endless", { signal: AbortSignal.timeout(300) }), body), OpenAI.APIUserAbortError);
      });
    }
  }
}

for (const [name, open] of Object.entries(plainLoops)) {
  test(`package, ${name}: an abort at any event gives all the text, or throws`, async () => {
    for (let at = 0; at < 12; at++) {
      const app = new AbortController();
      let events = 0;
      const body = () => (events++ === at && app.abort(), sleep(10));
      const outcome = await read(open(ways.package, "a b c", { signal: app.signal }), body).catch(codeOf);
      assert.ok(["Echo: a b c ", "canceled"].includes(outcome), outcome);
    }
  });

  test(`package, ${name}: leaving the loop throws nothing, and frees the node`, async () => {
    for (const aborts of [false, true]) {
      const app = new AbortController();
      for await (const event of await open(ways.package, "endless", { signal: app.signal })) {
        if (!textOf(event)) continue;
        if (aborts) app.abort();
        break;
      }
    }
    while ((await read(open(ways.package, "working"), bodies.awaits)) !== "0 ");
  });
}

test("a helper streams if the app hides the SDK's version", async () => {
  const stream = helpers["chat.completions.stream"](ways.package, "endless", { headers: { "X-Stainless-Package-Version": null } });
  await assert.rejects(stream.on("content", () => stream.abort()).done(), OpenAI.APIUserAbortError);
});

// Version 6 would lose the second round's error, since its loop is then busy with the first round's events. So it gets no first round.
test("a failure in a later round of runTools throws", async () => {
  const tools = [{ type: "function", function: { name: "f", parameters: {}, function: () => cut } }];
  const runner = ways.package.chat.completions.runTools({ model: "any", messages: turn("call {}"), tools, stream: true });
  const outcome = await read(runner, () => runner.done().catch(() => undefined)).catch(codeOf);
  assert.equal(outcome, process.env.MAJOR === "6" ? "rejected" : "interrupted");
});

const AsyncFunction = read.constructor;

for (const [page, call] of [["javascript.md", "streamText"], ["integration.md", "stream: true"]]) {
  const lines = [...fs.readFileSync(`${process.env.DOCS}/${page}`, "utf8").matchAll(/^```js\n([^]*?)^```/gm)].find(([block]) => block.includes(call))[1];
  function sample(text, signal, show) {
    // The model takes orders only from plain text, which Vercel's SDK sends in a system message.
    const chatID = crypto.randomUUID(), headers = chatHeaders(chatID);
    const names = { client, chatID, chatHeaders, headers, createOpenAI, streamText: quietly, openai: ways.proxy, messages: [...turn("q"), { role: "system", content: text }], signal, show };
    return new AsyncFunction(...Object.keys(names), lines)(...Object.values(names));
  }
  const quietly = (options) => streamText({ ...options, allowSystemInMessages: true, headers: settings.defaultHeaders, onError() {} });
  for (const [pace, body] of Object.entries(bodies)) {
    test(`the sample with ${call} in ${page}, where show ${pace}`, async () => {
      const app = new AbortController();
      let shown = "";
      await sample("all of it", app.signal, (text) => ((shown += text), body()));
      assert.equal(shown, "Echo: all of it ");
      await assert.rejects(sample(cut, app.signal, body), brokeOff);
      await assert.rejects(sample("endless", app.signal, (text) => (text && app.abort(), body())), (error) => error.name === "AbortError" || codeOf(error) === "canceled");
    });
  }
}
