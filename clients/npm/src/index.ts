// What both entries export, besides their own `connect`.

export { answerHeaders, chatHeaders, type Client } from "./client.js";
export { advice } from "./advice.js";
export { BlindlotError, type Code, codeOf, isRefusal } from "./errors.js";
export type { Details, Options, Status } from "./types.js";
