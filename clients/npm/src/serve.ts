// The worker's side of the calls, whatever it runs in.

import type { Core, Host, Open, Piece, Question } from "./core.js";
import { withCode } from "./errors.js";
import { type Message, Peer } from "./peer.js";
import type { Status } from "./types.js";

export interface WorkerMethods {
  /** Must succeed before any other is called. It reports whether the trust root is one for development. */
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
export function serve(post: (message: Message) => void, start: () => Promise<Open>, hostFor: (state: string) => Promise<Host>) {
  let core: Core;
  const app: Peer<WorkerMethods, AppMethods> = new Peer<WorkerMethods, AppMethods>(post, {
    async open(config, state, appHasAccount) {
      const host = await hostFor(state).catch((error: unknown) => Promise.reject(withCode(error, "storage-failed")));
      const open = await start();
      core = await open(config, host, appHasAccount ? () => app.call("accountToken") : undefined);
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
