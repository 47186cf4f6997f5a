import type { BrowserHost } from "./core.js";
import { openRecords } from "./indexeddb.js";
import type { Message } from "./peer.js";
import { takePlace } from "./places.js";
import { serve } from "./serve.js";

/** Sends nothing that a page can withhold, and keeps nothing with which a server could mark the device. */
const send: BrowserHost["send"] = (method, url, headers, body) => {
  const controller = new AbortController();
  const response = fetch(url, {
    method,
    headers: [...headers, ["Accept-Language", "*"]],
    body,
    signal: controller.signal,
    credentials: "omit",
    referrerPolicy: "no-referrer",
    redirect: "error",
    // A POST is never cached, and for "no-store" Chromium would repeat its preflight.
    cache: body ? "default" : "no-store",
  });
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  return {
    head: response.then(({ status, headers }) => ({ status, headers: [...headers] })),
    async read() {
      reader ??= (await response).body?.getReader();
      return (await reader?.read())?.value;
    },
    close: () => controller.abort(),
  };
};

const place: BrowserHost["place"] = (places) => {
  const controller = new AbortController();
  return { taken: takePlace(places, controller.signal), close: () => controller.abort() };
};

const receive = serve(
  (message) => self.postMessage(message),
  // Bundlers look for these very expressions.
  (program) => WebAssembly.compileStreaming(fetch(program === "client" ? new URL("./blindlot.wasm", import.meta.url) : new URL("./convert.wasm", import.meta.url))),
  async (state) => ({ kind: "browser", send, place, ...(await openRecords(`blindlot:${state}`)) }),
);
self.onmessage = ({ data }: MessageEvent<Message>) => receive(data);
// A trap in Go comes here when a promise had resumed it. Only an uncaught error reaches the page.
self.onunhandledrejection = ({ reason }) => self.reportError(reason);
