// A batch job as the manual has it: each item under a chat name of its own. Arguments: device.json, state, items, how many at once.
import { chatHeaders, codeOf, connect } from "@larchmere/blindlot";
import OpenAI from "openai";
import fs from "node:fs";

const [config, state, items, width] = process.argv.slice(2);
const client = await connect({ config: fs.readFileSync(config), state });
const ai = new OpenAI({ apiKey: "unused", fetch: client.fetch });
const ask = () => ai.chat.completions.create({ model: "blindlot", messages: [{ role: "user", content: crypto.randomUUID() }] }, { headers: chatHeaders(crypto.randomUUID()) })
  .then(() => "whole", (e) => codeOf(e) ?? String(e));
const left = async () => { for (;;) try { return (await client.status()).questionsLeft; } catch { /* the storage's queue is still long */ } };
const first = await ask(), before = await left(), began = Date.now(), ends = {};
let taken = 0;
await Promise.all(Array.from({ length: +width }, async () => {
  while (taken++ < +items) { const end = await ask(); ends[end] = (ends[end] ?? 0) + 1; }
}));
const took = (Date.now() - began) / 1000;
await left();
console.log(JSON.stringify({ first, ends, took, spent: before - (await left()) }));
await client.close();
