// The worker's side of the calls, whatever it runs in.

import { type Converted, type Core, type Host, type Open, type Piece, type Question, startGo } from "./core.js";
import { withCode } from "./errors.js";
import { type Message, Peer } from "./peer.js";
import type { StepName } from "./steps.js";
import type { Status } from "./types.js";

declare const blindlotOpen: Open;
declare const blindlotConvert: (step: StepName, ...inputs: Uint8Array[]) => Converted;

export interface WorkerMethods {
  /** A worker that is asked this is never opened. */
  convert(step: StepName, inputs: Uint8Array[]): Promise<Converted>;
  /** Must succeed before any of those below is called. It reports whether the trust root is one for development. */
  open(config: Uint8Array, state: string, appHasAccount: boolean): Promise<boolean>;
  ask(id: number, question: Question): Promise<Piece>;
  read(id: number): Promise<Piece>;
  end(id: number, read: boolean): Promise<void> | undefined;
  status(): Promise<Status>;
  close(): Promise<void>;
}

export interface AppMethods {
  accountToken(): string | null | Promise<string | null>;
}

/** Returns the function that takes the app's messages. */
export function serve(post: (message: Message) => void, compile: (program: "client" | "converter") => Promise<WebAssembly.Module>, hostFor: (state: string) => Promise<Host>) {
  let core: Core;
  let converter: Promise<void> | undefined;
  const app: Peer<WorkerMethods, AppMethods> = new Peer<WorkerMethods, AppMethods>(post, {
    async convert(step, inputs) {
      await (converter ??= compile("converter").then(startGo));
      return blindlotConvert(step, ...inputs);
    },
    async open(config, state, appHasAccount) {
      const host = await hostFor(state).catch((error: unknown) => Promise.reject(withCode(error, "storage-failed")));
      await startGo(await compile("client"));
      core = await blindlotOpen(config, host, appHasAccount ? () => app.call("accountToken") : undefined);
      return core.development;
    },
    ask(id, question) {
      core.start(id, question);
      return core.read(id);
    },
    read: (id) => core.read(id),
    end: (id, read) => core.end(id, read),
    status: () => core.status(),
    close: () => core.close(),
  });
  return app.receive.bind(app);
}
