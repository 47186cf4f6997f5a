import { BlindlotError } from "./errors.js";
import { type Message, Peer } from "./peer.js";
import type { AppMethods, WorkerMethods } from "./serve.js";

/** A worker, as a browser or Node.js has it. */
export interface Thread {
  post(message: Message): void;
  /** Says whether the app is waiting for the worker. An idle one must not keep a process alive. */
  setAwaited?(awaited: boolean): void;
  terminate(): void;
}

export type Spawn = (receive: (message: Message) => void, died: (why: string) => void) => Thread;

/** The life of one worker. */
export class Session {
  /** Settles when calls can be made, with whether the trust root is one for development. */
  readonly opened: Promise<boolean>;
  over = false;

  readonly #thread: Thread;
  readonly #peer: Peer<AppMethods, WorkerMethods>;
  #calls = 0;

  constructor(spawn: Spawn, config: Uint8Array, state: string, accountToken?: AppMethods["accountToken"]) {
    let running = false;
    this.#peer = new Peer((message) => this.#thread.post(message), { accountToken: () => accountToken?.() ?? null });
    this.#thread = spawn(
      (message) => this.#peer.receive(message),
      (why) => this.end(new BlindlotError(running ? "interrupted" : "unavailable", `the client's worker failed: ${why}`)),
    );
    this.opened = this.call("open", config, state, accountToken !== undefined);
    this.opened.then(
      () => (running = true),
      (error: unknown) => this.end(error as BlindlotError),
    );
  }

  async call<M extends keyof WorkerMethods>(method: M, ...args: Parameters<WorkerMethods[M]>): Promise<Awaited<ReturnType<WorkerMethods[M]>>> {
    if (++this.#calls === 1) this.#thread.setAwaited?.(true);
    try {
      return await this.#peer.call(method, ...args);
    } finally {
      if (--this.#calls === 0) this.#thread.setAwaited?.(false);
    }
  }

  /** Stops the worker, which releases its lock and its connections. */
  end(why: BlindlotError): void {
    this.over = true;
    this.#peer.fail(why);
    this.#thread.terminate();
  }
}
