import { Worker } from "node:worker_threads";
import { Client } from "./client.js";
import { codecs } from "./node-codecs.js";
import type { Spawn } from "./session.js";
import type { Options } from "./types.js";

export * from "./index.js";

/** Starts the client in a worker thread. It reaches no server until it is asked to. */
export function connect(options: Options): Promise<Client> {
  const workerData = process.cwd(); // so that a later worker finds the same state, wherever the process has moved
  const spawn: Spawn = (receive, died) => {
    // The app's own flags, such as --input-type or a loader, are not for this script.
    const worker = new Worker(new URL("./node-worker.js", import.meta.url), { execArgv: [], workerData });
    worker.on("message", receive);
    worker.on("error", (error) => died(error.message));
    worker.on("exit", () => died("it has ended"));
    return {
      post: (message) => worker.postMessage(message),
      setAwaited: (awaited) => (awaited ? worker.ref() : worker.unref()),
      terminate: () => void worker.terminate(),
    };
  };
  return Client.connect(spawn, codecs, options);
}
