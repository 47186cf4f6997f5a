// Runs the Go program in clients/convert, which checks a file and finishes its conversion, as it does for the wheel.

import { BlindlotError } from "./errors.js";
import { Peer } from "./peer.js";
import type { WorkerMethods } from "./serve.js";
import type { Spawn, Thread } from "./session.js";

/** The steps of clients/convert/convert.go. */
export type StepName = "pdf" | "heic" | "sound" | "wav" | "jpeg";
export type Step = (name: StepName, ...inputs: (Uint8Array | number)[]) => Promise<Uint8Array>;

/** Gives one file a worker of its own, so that it holds up no answer, and its memory goes with it. */
export async function withSteps<T>(spawn: Spawn, use: (step: Step) => Promise<T>): Promise<T> {
  const peer = new Peer<object, WorkerMethods>((message) => thread.post(message), {});
  const thread: Thread = spawn(
    (message) => peer.receive(message),
    (why) => peer.fail(new BlindlotError("rejected", `the worker that converts files failed: ${why}`)),
  );
  try {
    return await use(async (name, ...inputs) => {
      const [code, result] = await peer.call("convert", name, inputs.map((input) => (typeof input === "number" ? new TextEncoder().encode(String(input)) : input)));
      if (code !== "ok") throw new BlindlotError(code, new TextDecoder().decode(result));
      return result;
    });
  } finally {
    thread.terminate();
  }
}
