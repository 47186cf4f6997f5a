import { Client } from "./client.js";
import type { Message } from "./peer.js";
import type { Spawn } from "./session.js";
import type { Options } from "./types.js";

export * from "./index.js";

const spawn: Spawn = (receive, died) => {
  // Bundlers look for this very expression.
  const worker = new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }: MessageEvent<Message>) => receive(data);
  worker.onerror = (event) => died(event.message || "its script could not be loaded");
  return { post: (message) => worker.postMessage(message), terminate: () => worker.terminate() };
};

/** Starts the client in a worker. It reaches no server of the fleet until it is asked to. */
export function connect(options: Options): Promise<Client> {
  return Client.connect(spawn, options);
}
