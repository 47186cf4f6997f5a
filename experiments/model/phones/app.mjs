// Plays one phone through the npm package and OpenAI's SDK. It speaks with bench.py as main.go does.
import { chatHeaders, connect } from "@larchmere/blindlot";
import OpenAI from "openai";
import fs from "node:fs";
import readline from "node:readline";

const [config, tokens] = process.argv.slice(2);
const client = await connect({ config: fs.readFileSync(config), state: fs.mkdtempSync("state-") });
const ai = new OpenAI({ apiKey: "unused", fetch: client.fetch, defaultHeaders: chatHeaders("chat") });

async function ask(n, stream) {
  const messages = [{ role: "system", content: "Be brief. ".repeat(50) }, { role: "user", content: `${"Why? ".repeat(100)} tokens=${n} seed=1` }];
  const answer = await ai.chat.completions.create({ model: "any", messages, stream });
  if (!stream) return answer.choices[0].message.content;
  let text = "";
  for await (const chunk of answer) text += chunk.choices[0].delta.content ?? "";
  return text;
}

await ask(2, true);
const want = await ask(tokens, false);
console.log("start");
for await (const _ of readline.createInterface(process.stdin)) {
  const began = Date.now(), right = (await ask(tokens, true)) === want;
  console.log(JSON.stringify({ answers: Number(right), failures: right ? {} : { "wrong answer": 1 }, whole_p99_s: (Date.now() - began) / 1000 }));
}
await client.close();
