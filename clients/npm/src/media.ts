// Finds the files in a request that no node reads, and puts JPEG or WAV in their place.
// Whatever it does not recognise stays as it is, for the Go client to clean or refuse.

import type { Bytes, Question } from "./core.js";
import { type Codecs, type Decoder, heicPhoto, pdfPages, recording } from "./decoders.js";
import { BlindlotError } from "./errors.js";
import type { Spawn } from "./session.js";
import { withSteps } from "./steps.js";

const maxQuestion = 32 << 20;
const maxRemembered = 64 << 20;

/** A quick hit shows that someone has sent the same file, so these keep a client's users apart, as in the Go client. */
const callerHeaders = ["blindlot-chat", "authorization", "api-key", "x-api-key", "openai-organization", "openai-project"];
const callerFields = ["user", "safety_identifier"];

/** A HEIC starts with three zero bytes, which are AAAA in base64. */
const signs = ['"file_data"', '"input_audio"', ";base64,AAAA", ";base64,JVBER", "pdf;base64,"];
/** Readers let a byte order mark, or a web server's stray lines, come before a PDF. */
const pdf = /^(\xef\xbb\xbf)?[\t-\r -~]{0,1024}?%PDF-/;
const heic = /^.{4}ftyp(.{4}){0,12}?he(ic|ix|im|is)/s;
const wavOrMP3 = /^(RIFF|ID3|\xff[\xe2-\xe7\xf2-\xf7\xfa-\xff])/;
const aacOrFLAC = /^(fLaC|\xff[\xf0\xf1\xf8\xf9])/;

const startOf = (file: Bytes) => String.fromCharCode(...file.subarray(0, 64));
const field = (value: unknown, name: string) => (value as Record<string, unknown> | null | undefined)?.[name];
const listIn = (value: unknown, name: string) => [field(value, name)].find((list): list is unknown[] => Array.isArray(list));

/** Returns the start of base64 or of a data: URL as a string of bytes, with the function that decodes all of it. */
function inline(text: unknown): { start: string; bytes: () => Bytes } {
  const base64 = typeof text === "string" ? text.replace(/^data:[^,]*,/, "") : "";
  const standard = (digits: string) => digits.replaceAll("-", "+").replaceAll("_", "/").replace(/\s/g, "");
  const bytes = () => {
    const decoded = atob(standard(base64));
    return new Uint8Array(decoded.length).map((_, i) => decoded.charCodeAt(i));
  };
  return { start: atob(/^([a-z0-9+/]{4})*/i.exec(standard(base64.slice(0, 1500)))?.[0] ?? ""), bytes };
}

/** Returns a recording without the ID3 tags before it, and nothing for a WAV or MP3. */
function soundToConvert(file: Bytes): Bytes | undefined {
  let rest = file;
  while (startOf(rest).startsWith("ID3")) {
    const footer = (rest[5] ?? 0) & 0x10 ? 10 : 0;
    rest = rest.subarray(10 + footer + rest.subarray(6, 10).reduce((size, byte) => (size << 7) | (byte & 0x7f), 0));
  }
  return aacOrFLAC.test(startOf(rest)) || !wavOrMP3.test(startOf(file)) ? rest : undefined;
}

function toBase64(bytes: Uint8Array): string {
  const slice = 3 << 12;
  const slices = Array.from({ length: Math.ceil(bytes.length / slice) }, (_, i) => bytes.subarray(i * slice, (i + 1) * slice));
  return slices.map((some) => btoa(String.fromCharCode.apply(null, some as unknown as number[]))).join("");
}

/** Converts one client's files. It remembers the latest results, since a chat sends its files again in each turn. */
export class Converter {
  readonly #results = new Map<string, Uint8Array[]>();
  #turn = Promise.resolve();

  constructor(
    private readonly codecs: Codecs,
    private readonly spawn: Spawn,
  ) {}

  /** Returns the question to send, or else the response that refuses it. */
  async convert(question: Question): Promise<Question | Response> {
    if (question.body.length > maxQuestion) return question;
    const headers = new Headers(question.headers);
    const caller = JSON.stringify(callerHeaders.map((name) => headers.get(name)));
    try {
      return await (/\/audio\/transcriptions\/?$/.test(question.path) ? this.#convertForm(question, caller) : this.#convertJSON(question, caller));
    } catch (why) {
      // Each library has errors of its own, whose words may quote the file. An SDK would take an exception for a lost connection, and try again.
      const { code, message } = why instanceof BlindlotError ? why : new BlindlotError("rejected", "a file is damaged, or in a format that cannot be converted");
      return Response.json({ error: { type: "invalid_request_error", code, message, param: null } }, { status: code === "too-large" ? 413 : 400 });
    }
  }

  async #convertForm(question: Question, caller: string): Promise<Question> {
    const form = await new Response(question.body, { headers: question.headers }).formData().catch(() => undefined);
    const upload = form?.get("file");
    if (!form || !(upload instanceof Blob)) return question;
    const file = soundToConvert(new Uint8Array(await upload.arrayBuffer()));
    if (!file) return question;
    form.set("file", new Blob((await this.#once(recording, file, caller)) as Bytes[]));
    const encoded = new Response(form);
    const headers = [...question.headers.filter(([name]) => name !== "content-type"), ...encoded.headers];
    return { ...question, headers, body: new Uint8Array(await encoded.arrayBuffer()) };
  }

  async #convertJSON(question: Question, caller: string): Promise<Question> {
    let request: unknown;
    try {
      const text = new TextDecoder("utf-8", { fatal: true }).decode(question.body);
      if (signs.some((sign) => text.includes(sign))) request = JSON.parse(text);
    } catch {
      return question; // The Go client says what is wrong with it.
    }
    caller += JSON.stringify(callerFields.map((name) => field(request, name)));
    let changed = false;
    for (const turn of listIn(request, "messages") ?? listIn(request, "input") ?? []) {
      const parts = listIn(turn, "content") ?? listIn(turn, "output") ?? [];
      for (let at = parts.length - 1; at >= 0; at--) {
        const replacement = await this.#convertPart(parts[at], caller);
        if (replacement) parts.splice(at, 1, ...replacement);
        changed ||= replacement !== undefined;
      }
    }
    return changed ? { ...question, body: new TextEncoder().encode(JSON.stringify(request)) } : question;
  }

  async #convertPart(part: unknown, caller: string): Promise<unknown[] | undefined> {
    const [type, image] = [field(part, "type"), field(part, "image_url")];
    if (type === "input_audio") {
      const { start, bytes } = inline(field(field(part, type), "data"));
      const sound = start.startsWith("ID3") || (start !== "" && !wavOrMP3.test(start)) ? soundToConvert(bytes()) : undefined;
      if (!sound) return undefined;
      return (await this.#once(recording, sound, caller)).map((wav) => ({ type, input_audio: { data: toBase64(wav), format: "wav" } }));
    }

    const inChat = type === "file" || type === "image_url";
    if (!inChat && type !== "input_file" && type !== "input_image") return undefined;
    const file = field(field(part, "file") ?? part, "file_data");
    const { start, bytes } = inline(file ?? field(image, "url") ?? image);
    if (!heic.test(start) && !pdf.test(start)) {
      if (file === undefined || type === "image_url" || type === "input_image") return undefined;
      throw new BlindlotError("rejected", "this file is no PDF or HEIC, and no other's metadata can be removed");
    }
    const detail = field(image, "detail") ?? field(part, "detail");
    return (await this.#once(heic.test(start) ? heicPhoto : pdfPages, bytes(), caller)).map((jpeg) => {
      const url = `data:image/jpeg;base64,${toBase64(jpeg)}`;
      return inChat ? { type: "image_url", image_url: { url, detail } } : { type: "input_image", image_url: url, detail };
    });
  }

  /** Files take turns, since each needs a worker and much memory. */
  #decode(decode: Decoder, file: Bytes): Promise<Uint8Array[]> {
    const result = this.#turn.then(() => withSteps(this.spawn, (step) => decode(file, this.codecs, step)));
    this.#turn = result.then(() => undefined, () => undefined);
    return result;
  }

  async #once(decode: Decoder, file: Bytes, caller: string): Promise<Uint8Array[]> {
    const key = JSON.stringify([decode === recording, caller, toBase64(new Uint8Array(await crypto.subtle.digest("SHA-256", file)))]);
    const result = this.#results.get(key) ?? (await this.#decode(decode, file));
    this.#results.delete(key);
    this.#results.set(key, result);
    let size = 0;
    for (const [older, files] of [...this.#results].reverse()) {
      size += files.reduce((sum, { length }) => sum + length, 0);
      if (size > maxRemembered) this.#results.delete(older);
    }
    return result;
  }
}
