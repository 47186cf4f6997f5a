// What an app does with the package. It runs unchanged under Node.js and in a browser.
import { answerHeaders, chatHeaders, codeOf, connect } from "@larchmere/blindlot";
import OpenAI from "openai";

const clients = new Map();

function clientFor({ config, state }) {
  if (!clients.has(state)) clients.set(state, connect({ config, state }));
  return clients.get(state);
}

export async function closeAll() {
  await Promise.allSettled([...clients.values()].map(async (client) => (await client).close()));
  clients.clear();
}

export async function status(device) {
  return (await clientFor(device)).status();
}

/** Plays a file into the browser's recorder, as a microphone would. */
async function record(file) {
  const context = new AudioContext();
  const source = new AudioBufferSourceNode(context, { buffer: await context.decodeAudioData(await file.arrayBuffer()) });
  const recorder = new MediaRecorder(source.connect(context.createMediaStreamDestination()).stream, { mimeType: "audio/webm" });
  recorder.start();
  source.start(context.currentTime + 0.5);
  source.onended = () => setTimeout(() => recorder.stop(), 500);
  const { data } = await new Promise((resolve) => (recorder.ondataavailable = resolve));
  await context.close();
  return new File([data], "note.webm", { type: data.type });
}

/** Makes a call of cases_test.go through the official SDK, and returns its outcome. */
export async function play(call) {
  let text = "";
  try {
    const client = await clientFor(call);
    const sdk = new OpenAI({ apiKey: "unused", fetch: client.fetch, maxRetries: 0, dangerouslyAllowBrowser: true });
    if (call.recording) {
      const note = new File([Uint8Array.from(atob(call.recording), (c) => c.charCodeAt(0))], "note.m4a");
      const file = call.then === "record" ? await record(note) : note;
      return { whole: true, text: (await sdk.audio.transcriptions.create({ model: "any", file, language: "en" })).text };
    }
    if (call.responses) return { whole: true, text: (await sdk.responses.create({ model: "any", input: [{ role: "user", content: [call.part] }] })).output_text };
    const content = call.part ? [call.part] : call.image ? [{ type: "text", text: call.text }, { type: "image_url", image_url: { url: call.image } }] : call.text;
    const request = { model: "any", messages: [{ role: "user", content }], stream: call.stream };
    const deadline = new AbortController();
    const headers = { ...chatHeaders(call.chat), ...answerHeaders(call.answer ?? "") };
    const { data, request_id } = await sdk.chat.completions.create(request, { headers, signal: deadline.signal }).withResponse();
    if (!call.stream) text = data.choices[0].message.content;
    for await (const chunk of call.stream ? data : []) {
      const first = !text;
      text += chunk.choices[0]?.delta.content ?? "";
      if (text && call.then === "cancel") return { text };
      if (text && call.then === "abort") deadline.abort(new DOMException("as by AbortSignal.timeout", "TimeoutError"));
      if (text && first && call.then === "kill") await globalThis.killWorker();
    }
    const { seat, receipt, timing } = await client.details(request_id);
    return { text, whole: true, seat, timing, receipt: JSON.parse(receipt) };
  } catch (error) {
    return { text, code: codeOf(error) ?? "no-code", message: String(error), timing: error.headers?.get("Server-Timing") };
  }
}

/** Returns an answer's events. Garbage is collected while the app holds nothing but their reader. */
export async function readAfterCollection(device) {
  const body = JSON.stringify({ stream: true, messages: [{ role: "user", content: "collected" }] });
  const reader = await (await clientFor(device)).fetch("chat/completions", { method: "POST", body }).then((response) => response.body.getReader());
  for (const type of ["minor", "major"]) await globalThis.gc({ type, execution: "async" });
  await status(device); // so that finalizers get their turn
  let events = "";
  for (let piece; !(piece = await reader.read()).done; ) events += new TextDecoder().decode(piece.value);
  return events;
}

/** Returns the events of so many answers. It reads none until all have begun. */
export async function openAllThenRead(device, count) {
  const client = await clientFor(device);
  const ask = (_, n) => client.fetch("chat/completions", { method: "POST", body: JSON.stringify({ stream: true, messages: [{ role: "user", content: `many ${n}` }] }) });
  const responses = await Promise.all(Array.from({ length: count }, ask));
  return Promise.all(responses.map((response) => response.text()));
}

/** Returns the nanoseconds from a request's bytes to its answer's, and that answer. */
export async function time(device, request) {
  const [client, body] = [await clientFor(device), new TextEncoder().encode(request)];
  const began = performance.now();
  const answer = await (await client.fetch("chat/completions", { method: "POST", body })).json();
  return `${Math.round((performance.now() - began) * 1e6)} ${answer.choices?.[0].message.content ?? answer.error.code}`;
}
