import { AbortGuard } from "./abort-guard.js";
import type { Bytes, Piece, Question } from "./core.js";
import { BlindlotError } from "./errors.js";
import type { Session } from "./session.js";

let lastID = 0;

/** Ends the exchanges of responses that the app has dropped without reading or cancelling them. */
const dropped = new FinalizationRegistry<Exchange>((exchange) => exchange.leave(new BlindlotError("canceled", "the response was dropped")));

/** Reports whether a helper of OpenAI's SDK, such as .stream(), made a request. At an abort those throw by themselves. */
function isFromHelper({ headers }: Request): boolean {
  return headers.has("X-Stainless-Helper-Method");
}

/**
 * Returns the error for a body whose request was aborted. OpenAI's and Vercel's SDKs end a stream's loop quietly
 * at the AbortError that fetch would give, so an app whose deadline had passed would take half an answer for all of it.
 */
function abortOfBody(request: Request): unknown {
  const { signal } = request;
  if (isFromHelper(request)) return signal.reason; // it tells its "abort" listeners only of an AbortError
  return new BlindlotError("canceled", "the request was aborted before the answer's end, so do not rely on it", { cause: signal.reason });
}

/** One request and its response. The worker is told whether the app read all of it, since a retry of an unread answer must not draw again. */
export class Exchange {
  readonly #id = ++lastID;
  readonly #ended = new AbortController();
  /** The next piece, if it has come already. */
  #held: Piece | undefined;
  #hasBody = false;
  #guard: AbortGuard | undefined;

  /** The request is kept, since under Node.js its signal stops following the app's once it is collected. */
  constructor(
    private readonly session: Session,
    private readonly request: Request,
    private readonly open: Set<Exchange>,
  ) {
    open.add(this);
    request.signal.addEventListener("abort", () => this.fail(this.#hasBody ? abortOfBody(request) : request.signal.reason));
  }

  /** The signal is the very one that fetch was given, which the request's own only follows. */
  async respond(question: Question, signal?: AbortSignal | null): Promise<Response> {
    await this.#unlessEnded(() => this.session.opened);
    const { status, headers } = (this.#held = await this.#unlessEnded(() => this.session.call("ask", this.#id, question)));
    if (status === 204) {
      this.#end(true);
      return new Response(null, { status, headers });
    }
    this.#ended.signal.throwIfAborted(); // an abort since the piece came must not reach the body as an AbortError
    this.#hasBody = true;
    const source: UnderlyingDefaultSource<Bytes> = {
      pull: (out) => this.#pull(out).catch((why: unknown) => {
        this.leave(why);
        throw why;
      }),
      cancel: (why) => this.leave(why),
    };
    // A stream keeps its source alive. In Chromium its own object is only a wrapper, which may be collected while the app still reads.
    dropped.register(source, this);
    // With no queue, a piece is asked for only when the app reads.
    const response = new Response(new ReadableStream(source, { highWaterMark: 0 }), { status, headers });
    const isSDKStream = this.request.headers.has("X-Stainless-Lang") && response.headers.get("Content-Type") === "text/event-stream";
    if (signal && isSDKStream && !isFromHelper(this.request)) this.#guard = new AbortGuard(signal);
    return response;
  }

  /** Is fail, for a body that nobody will read any further. */
  leave(why: unknown): void {
    this.fail(why);
    this.#guard?.release();
  }

  /** Cancels the question. Whatever the app awaits of it, now or later, rejects with why. */
  fail(why: unknown): void {
    this.#end(false, why);
  }

  async #pull(out: ReadableStreamDefaultController<Bytes>): Promise<void> {
    for (;;) {
      const piece = await this.#unlessEnded(async () => this.#held ?? this.session.call("read", this.#id));
      this.#held = undefined;
      if (piece.bytes.length > 0) out.enqueue(piece.bytes);
      if (piece.end === "whole") {
        this.#end(true);
        out.close();
        return;
      }
      // The piece holds the event with the cause. The next read fails, for an app that ignores that.
      if (piece.end === "cut") this.fail(new BlindlotError("interrupted", "the answer broke off, so do not rely on it"));
      if (piece.bytes.length > 0) return;
    }
  }

  async #unlessEnded<T>(work: () => Promise<T>): Promise<T> {
    const { signal } = this.#ended;
    signal.throwIfAborted();
    try {
      return await new Promise<T>((resolve, reject) => {
        signal.onabort = () => reject(signal.reason as Error);
        work().then(resolve, reject);
      });
    } catch (error) {
      this.fail(error);
      throw error;
    }
  }

  #end(read: boolean, why?: unknown): void {
    if (!this.open.delete(this)) return;
    this.#ended.abort(why);
    this.session.call("end", this.#id, read).catch(() => undefined); // a worker that is gone holds nothing
  }
}
