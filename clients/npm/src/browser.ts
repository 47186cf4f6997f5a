import { codecs } from "./browser-codecs.js";
import { Client } from "./client.js";
import type { Message } from "./peer.js";
import type { Spawn } from "./session.js";
import type { Options } from "./types.js";

export * from "./index.js";

const spawn: Spawn = (receive, died) => {
  // Vite 7's development server copies this script to a folder of its own. Its resolver finds the worker, wherever the package is installed.
  const unmoved = import.meta.url.replace(/(\/@fs\/.*)?\/node_modules\/\.vite\/deps\/.*/, "/@id/@larchmere/blindlot/browser-worker.js?worker_file&type=module");
  const worker = unmoved === import.meta.url
    ? new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" }) // bundlers look for this very expression
    : new Worker(unmoved, { type: "module" });
  worker.onmessage = ({ data }: MessageEvent<Message>) => receive(data);
  worker.onerror = (event) => died(event.message || "its script could not be loaded");
  return { post: (message) => worker.postMessage(message), terminate: () => worker.terminate() };
};

/** Starts the client in a worker. It reaches no server of the fleet until it is asked to. */
export function connect(options: Options): Promise<Client> {
  return Client.connect(spawn, codecs, options);
}
