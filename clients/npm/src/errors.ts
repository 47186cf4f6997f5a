/** The client could not trust what it was shown, and sealed nothing to it. */
const refusals = [
  "untrusted-log", "split-view", "stale-log", "wrong-clock", "fleet-too-small", "untrusted-node", "update-app",
] as const;

const codes = [
  ...refusals,
  "offline", "unavailable", "busy", "steering-suspected", "same-words", "interrupted", "unauthorized", "barred", "quota-exceeded", "too-large",
  "rejected", "unknown-model", "truncated", "empty-answer", "model-failed", "storage-failed", "invalid-config", "canceled",
] as const;

/** Why a call failed. Every client has the same codes, and none changes its meaning. */
export type Code = (typeof codes)[number];

/** A failure that no HTTP status could carry: the client did not start, was closed, or an answer broke off. */
export class BlindlotError extends Error {
  override readonly name = "BlindlotError";

  constructor(readonly code: Code, message: string, options?: ErrorOptions) {
    super(message.startsWith(`${code}: `) ? message : `${code}: ${message}`, options);
  }
}

/** Reports whether a code is a refusal on grounds of trust. */
export function isRefusal(code: Code): boolean {
  return refusals.some((refusal) => refusal === code);
}

/** Responses give these failures OpenAI's codes, which SDKs test for. */
const openAICodes = new Map<unknown, Code>([["model_not_found", "unknown-model"], ["context_length_exceeded", "rejected"]]);

/** Where SDKs keep the body of an error response or event, and the errors that they wrap. */
const wrappers = ["error", "data", "lastError", "cause"] as const;

/** Returns the code of what this package or an SDK over it threw, or of an error response's parsed body. */
export function codeOf(error: unknown): Code | undefined {
  const nested = new Set([error]);
  for (const value of nested) {
    if (typeof value !== "object" || value === null) continue;
    const fields: Partial<Record<"code" | (typeof wrappers)[number], unknown>> = value;
    const code = openAICodes.get(fields.code) ?? codes.find((known) => known === fields.code);
    if (code) return code;
    for (const key of wrappers) nested.add(fields[key]);
  }
  return undefined;
}

/** Gives any thrown value a code, unless it has one. */
export function withCode(error: unknown, otherwise: Code): BlindlotError {
  const message = typeof error === "object" && error !== null && "message" in error ? error.message : error;
  return new BlindlotError(codeOf(error) ?? otherwise, String(message));
}
