// Calls between the app's thread and the worker, in both directions.

import { BlindlotError, type Code, withCode } from "./errors.js";

export type Message =
  | { id: number; method: string; args: unknown[] }
  | { id: number; result: unknown }
  | { id: number; code: Code; message: string };

type Methods<T> = Record<keyof T, (...args: never[]) => unknown>;

/** One end. It serves the other's calls in the order in which they were made. */
export class Peer<Own extends Methods<Own>, Other extends Methods<Other>> {
  readonly #waiting = new Map<number, { resolve(result: unknown): void; reject(error: Error): void }>();
  #lastID = 0;
  #failure: Error | undefined;

  constructor(
    private readonly post: (message: Message) => void,
    private readonly methods: Own,
  ) {}

  async call<M extends keyof Other & string>(method: M, ...args: Parameters<Other[M]>): Promise<Awaited<ReturnType<Other[M]>>> {
    if (this.#failure) throw this.#failure;
    const id = ++this.#lastID;
    this.post({ id, method, args });
    return await new Promise<Awaited<ReturnType<Other[M]>>>((resolve, reject) => this.#waiting.set(id, { resolve, reject }));
  }

  receive(message: Message): void {
    if ("method" in message) {
      void this.#serve(message.id, message.method as keyof Own, message.args as never[]);
      return;
    }
    const caller = this.#waiting.get(message.id);
    this.#waiting.delete(message.id);
    if ("code" in message) caller?.reject(new BlindlotError(message.code, message.message));
    else caller?.resolve(message.result);
  }

  /** Fails every call, now and later. */
  fail(error: Error): void {
    this.#failure ??= error;
    for (const caller of this.#waiting.values()) caller.reject(error);
    this.#waiting.clear();
  }

  async #serve(id: number, method: keyof Own, args: never[]): Promise<void> {
    try {
      this.post({ id, result: await this.methods[method](...args) });
    } catch (error) {
      const { code, message } = withCode(error, "unavailable");
      this.post({ id, code, message });
    }
  }
}
