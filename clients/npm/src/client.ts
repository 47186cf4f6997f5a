import type { Codecs } from "./decoders.js";
import { BlindlotError } from "./errors.js";
import { Exchange } from "./exchange.js";
import { Converter } from "./media.js";
import { Session, type Spawn } from "./session.js";
import type { Details, Options, Status } from "./types.js";

const baseURL = "http://blindlot.invalid/v1/";

/** The details as the Go client encodes them. */
type EncodedDetails = Pick<Details, "seat" | "measurement" | "checkpoint" | "draws" | "attempts" | "timing"> &
  Partial<Pick<Details, "pool" | "hardware">> & { live_seats: number; linger_refused?: boolean; receipt: unknown };

/** Returns the headers that name a request's chat. All of a chat's turns go to one node. The name may be any text, and stays on the device. */
export function chatHeaders(name: string): Record<string, string> {
  return { "Blindlot-Chat": quoted(name) };
}

/**
 * Returns the headers that name a request's answer, which then outlives the call and the app.
 * The same request under the same name reads the same answer from its start, until ten minutes after its end.
 */
export function answerHeaders(name: string): Record<string, string> {
  return { "Blindlot-Answer": quoted(name) };
}

function quoted(name: unknown): string {
  if (typeof name !== "string") throw new TypeError(`a name must be a string, and not ${name === null ? "null" : typeof name}`);
  // JSON escapes half of a surrogate pair, which a URI cannot hold.
  return encodeURIComponent(JSON.stringify(name).slice(1, -1));
}

function bytesOf(config: Options["config"]): Uint8Array {
  if (config instanceof Uint8Array || config instanceof ArrayBuffer) return new Uint8Array(config).slice();
  return new TextEncoder().encode(typeof config === "string" ? config : JSON.stringify(config));
}

/** Asks questions for one device. Make one with `connect`, and keep it. */
export class Client {
  readonly #open = new Set<Exchange>();
  #closing: Promise<void> | undefined;

  private constructor(
    private readonly start: () => Session,
    private session: Session,
    private readonly converter: Converter,
    /** Whether the trust root is that of a fleet where one party holds every key. A release build should check that it is not. */
    readonly development: boolean,
  ) {}

  /** @internal */
  static async connect(spawn: Spawn, codecs: Codecs, { config, state, accountToken }: Options): Promise<Client> {
    if (typeof state !== "string" || state === "") throw new BlindlotError("invalid-config", 'the option "state" must be a string that is not empty');
    const bytes = bytesOf(config);
    const start = () => new Session(spawn, bytes, state, accountToken);
    const session = start();
    return new Client(start, session, new Converter(codecs, spawn), await session.opened);
  }

  /**
   * The `fetch` for an SDK of OpenAI's API. Whatever a request's host, it goes to the fleet.
   * A failed question is an error response. If an answer breaks off, reading its body rejects.
   */
  readonly fetch = async (input: string | URL | Request, init?: RequestInit): Promise<Response> => {
    const request = new Request(input instanceof Request ? input : new URL(input, baseURL), init);
    const path = decodeURIComponent(new URL(request.url).pathname);
    const body = new Uint8Array(await request.arrayBuffer());
    const question = await this.converter.convert({ method: request.method, path, headers: [...request.headers], body });
    request.signal.throwIfAborted();
    if (question instanceof Response) return question;
    return new Exchange(this.#running(), request, this.#open).respond(question, init?.signal);
  };

  /** Gets ready for a question, so that one in the next 20 seconds takes one round trip. Call it as the user types. It reports nothing. */
  prepare(): void {
    this.fetch("prepare", { method: "POST" }).catch(() => undefined);
  }

  /** Returns what was verified for one of the last 256 answers, by its response's X-Request-Id. */
  async details(requestID: string): Promise<Details | undefined> {
    const response = await this.fetch(`receipts/${encodeURIComponent(requestID)}`);
    const { live_seats: liveSeats, linger_refused: lingerRefused = false, receipt, ...rest } = (await response.json()) as EncodedDetails;
    return response.ok ? { pool: "", hardware: "", ...rest, liveSeats, lingerRefused, receipt: JSON.stringify(receipt) } : undefined;
  }

  /** Reads the device's state. */
  async status(): Promise<Status> {
    const session = this.#running();
    await session.opened;
    return session.call("status");
  }

  /** Cancels open answers, completes any refill of tokens that is due, and stops the worker. Later calls fail with "canceled". */
  close(): Promise<void> {
    return (this.#closing ??= this.#close());
  }

  async #close(): Promise<void> {
    const closed = new BlindlotError("canceled", "the client was closed");
    for (const exchange of this.#open) exchange.fail(closed);
    await this.session.opened.then(() => this.session.call("close")).catch(() => undefined); // a worker that is gone has nothing to finish
    this.session.end(closed);
  }

  /** Replaces a worker that has died. */
  #running(): Session {
    if (this.#closing) throw new BlindlotError("canceled", "the client is closed");
    if (this.session.over) this.session = this.start();
    return this.session;
  }
}
