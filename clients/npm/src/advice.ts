import type { Code } from "./errors.js";

/** These are the Go client's words, which a page needs even if the Go client has not started. A test keeps them the same. */
const words: Record<Code, string> = {
  "untrusted-log": "The app could not confirm that the service is private. Try again later, and tell the app's makers if this lasts.",
  "split-view": "The service failed a privacy check. Do not use it for now, and tell the app's makers.",
  "stale-log": "The app could not confirm that the service is up to date. Check this device's date and time, or try again later.",
  "wrong-clock": "This device's date or time looks wrong. Correct it, then try again.",
  "fleet-too-small": "Too little of the service is running to keep your question private. Try again later.",
  "untrusted-node": "The computer that would answer failed a privacy check. Try again later, and tell the app's makers if this lasts.",
  "update-app": "Update the app to keep asking questions.",
  "offline": "Check your internet connection, and sign in to the network if it asks.",
  "unavailable": "The service did not answer. Ask again in a moment, in the same words.",
  "busy": "The service is busy. Ask again in a moment, in the same words.",
  "steering-suspected": "Several questions have not got through. Wait a little, then ask again in the same words, which keeps your question most private.",
  "same-words": "An earlier question in these words was stopped or did not finish. To keep it private, the app must wait before it asks it again.",
  "interrupted": "The answer broke off, so do not rely on it. Ask again, in the same words.",
  "unauthorized": "Sign in again.",
  "barred": "This account is not allowed to ask questions. Contact support if you think that is a mistake.",
  "quota-exceeded": "You have used today's questions. Try again tomorrow.",
  "too-large": "That is too much to send at once. A question and its photos may hold 32 MB.",
  "rejected": "The service could not read that question. Try other words, or another photo.",
  "unknown-model": "The app asked for a model that the service does not have. Update it, or tell its makers.",
  "truncated": "The answer was too long and is not complete, so do not rely on it. Ask for a shorter one.",
  "empty-answer": "The answer was empty. Ask in other words.",
  "model-failed": "The model failed while it worked on this question, which may well be sound. Ask again, and in other words if it fails again.",
  "storage-failed": "The app could not save to this device. Free some space, then try again.",
  "invalid-config": "The app is not set up correctly. Update it, or tell its makers.",
  "canceled": "",
};

/** Returns what a patient can do about a code, in English. An app translates it by the code. */
export function advice(code: Code): string {
  return words[code];
}
