// Does what an app would do with one SDK at its default settings, and reports what the app would see.
import { json } from "node:stream/consumers";
import { createOpenAI } from "@ai-sdk/openai";
import { ChatOpenAI, OpenAIEmbeddings } from "@langchain/openai";
import { embed, generateText, Output, stepCountIs, streamText, tool } from "ai";
import OpenAI from "openai";
import { z } from "zod";

const { base_url: baseURL, use, text } = await json(process.stdin);
const settings = { baseURL, apiKey: "mark-key" };
const official = new OpenAI(settings);
const vercel = createOpenAI(settings);
const tools = { dose: tool({ inputSchema: z.object({ drug: z.string() }), execute: async ({ drug }) => `5 mg of ${drug}` }) };
const first = (vector) => vector.slice(0, 2).join(" ");

// Each returns the text of an answer.
const uses = {
  responses: async () => (await official.responses.create({ model: "any", input: text, user: "mark-user" })).output_text,
  "responses, streamed": async () => (await official.responses.stream({ model: "any", input: text }).finalResponse()).output_text,
  embeddings: async () => first((await official.embeddings.create({ model: "any", input: text })).data[0].embedding),
  model: async () => (await official.models.retrieve("blindlot")).id,
  async receipt() {
    const { response, request_id } = await official.responses.create({ model: "any", input: text }).withResponse();
    const { seat, measurement, receipt } = await official.get(`/receipts/${request_id}`);
    const agrees = response.headers.get("blindlot-seat") === String(seat) && response.headers.get("blindlot-measurement") === measurement;
    return JSON.stringify(agrees && receipt);
  },
  vercel: async () => (await generateText({ model: vercel("any"), system: "Be brief.", prompt: text })).text,
  "vercel, streamed": () => streamed({ prompt: text }),
  "vercel, embeddings": async () => first((await embed({ model: vercel.embedding("any"), value: text })).embedding),
  async "vercel, an object"() {
    const output = Output.object({ schema: z.object({ reasoning: z.string(), advice: z.string() }) });
    return (await generateText({ model: vercel("any"), prompt: text, output })).output.advice;
  },
  async "vercel, tools and a second turn"() {
    const messages = [{ role: "user", content: text }];
    const { response } = await generateText({ model: vercel("any"), messages, tools, stopWhen: stepCountIs(3) });
    return streamed({ messages: [...messages, ...response.messages, { role: "user", content: "and then?" }], tools, stopWhen: stepCountIs(3) });
  },
  langchain: async () => (await new ChatOpenAI({ apiKey: "mark-key", configuration: { baseURL } }).invoke(text)).content,
  "langchain, embeddings": async () => first(await new OpenAIEmbeddings({ apiKey: "mark-key", configuration: { baseURL } }).embedQuery(text)),
};

async function streamed(request) {
  let failure;
  const result = streamText({ model: vercel("any"), ...request, onError: ({ error }) => (failure ??= error) });
  let said = "";
  for await (const piece of result.textStream) said += piece;
  if (failure) throw failure;
  return said;
}

try {
  console.log(JSON.stringify({ text: await uses[use]() }));
} catch (error) {
  console.log(JSON.stringify({ error: error.message ?? JSON.stringify(error) }));
}
