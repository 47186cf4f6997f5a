/**
 * Keeps an abort from OpenAI's SDK until the SDK has read the body's error.
 *
 * Version 7 gives fetch a signal of its own, and watches that signal while it reads a stream. At an abort it ends the app's loop
 * with no exception, and never reads the body again, so half an answer would pass for all of it. The app's own signal is not touched.
 */
export class AbortGuard {
  #hidden = false;

  /** Make it after the Request, which must hear the abort, and before the SDK has the response. */
  constructor(private readonly signal: AbortSignal) {
    signal.addEventListener("abort", this.#hide);
  }

  readonly #hide = (event: Event): void => {
    event.stopImmediatePropagation();
    Object.defineProperty(this.signal, "aborted", { value: false, configurable: true });
    this.#hidden = true;
  };

  /** Lets the signal show any abort. Its other listeners hear of that once the body's error has reached the SDK. */
  release(): void {
    this.signal.removeEventListener("abort", this.#hide);
    if (!this.#hidden) return;
    this.#hidden = false;
    Reflect.deleteProperty(this.signal, "aborted");
    setTimeout(() => this.signal.dispatchEvent(new Event("abort")));
  }
}
