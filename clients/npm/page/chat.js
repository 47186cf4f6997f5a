import { advice, BlindlotError, chatHeaders, codeOf, connect } from "./browser.js";

/** @typedef {import("./browser.js").Details} Details */
/** @typedef {{ question: string, answer: string, details: Details | undefined }} Turn */
/** @typedef {{ name: string, turns: Turn[], draft: string }} Chat */

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} within
 */
function find(selector, type, within = document) {
  const found = within.querySelector(selector);
  if (!(found instanceof type)) throw new Error(`the page has no ${selector}`);
  return found;
}

const form = find("form", HTMLFormElement);
const input = find("textarea", HTMLTextAreaElement);
const sendButton = find("#send", HTMLButtonElement);
const stopButton = find("#stop", HTMLButtonElement);
const newButton = find("#new", HTMLButtonElement);
const view = find("main", HTMLElement);
const turns = find("#turns", HTMLElement);
const status = find("#status", HTMLElement);

/** The most characters in a question. A browser takes minutes to lay out megabytes, and has no room to keep them. */
const maxQuestion = 200_000;

/** @returns {Chat} */
const newChat = () => ({ name: crypto.randomUUID(), turns: [], draft: "" });

/**
 * The chat lasts as long as its tab. It keeps its name through a reload, so a question that is sent again goes to the same node.
 * @type {Chat}
 */
let chat = JSON.parse(sessionStorage.getItem("chat") ?? "null") ?? newChat();
const save = () => sessionStorage.setItem("chat", JSON.stringify(chat));

/** Keeps what is in the box through a reload. */
function saveDraft() {
  chat.draft = input.value.slice(0, maxQuestion + 1); // enough to stay too long, so that half a question is never sent
  save();
}

/** An error whose message is meant for the user. */
class Notice extends Error {}

/** Shows a text, or what the user can do about an error. The error itself is for programmers. @param {unknown} what */
function report(what) {
  const failed = typeof what !== "string";
  status.textContent = !failed ? what : what instanceof Notice ? what.message : advice(codeOf(what) ?? "unavailable");
  status.classList.toggle("failed", failed);
  if (failed) console.warn(what);
}

/** Changes a turn, and keeps its end in view unless the user has scrolled away. @param {HTMLElement} article @param {() => void} change */
function grow(article, change) {
  const following = article.getBoundingClientRect().bottom <= view.getBoundingClientRect().bottom + 8;
  change();
  if (following) article.scrollIntoView(false);
}

/** @param {string} question @param {string} answer */
function showTurn(question, answer) {
  const article = find("article", HTMLElement, document.importNode(find("template", HTMLTemplateElement).content, true));
  find(".question", HTMLElement, article).textContent = question;
  find(".answer", HTMLElement, article).textContent = answer;
  turns.append(article);
  article.scrollIntoView(false);
  return article;
}

/** @param {HTMLElement} article @param {Details | undefined} details */
function showDetails(article, details) {
  if (!details) return;
  const { seat, liveSeats, pool, hardware, measurement, checkpoint, receipt } = details;
  find("summary", HTMLElement, article).textContent = `Verified: seat ${seat}, drawn from ${liveSeats}, runs a logged release`;
  const facts = {
    Pool: pool,
    Hardware: hardware,
    Release: measurement,
    Log: `${checkpoint.size} entries, cosigned by the witnesses`,
    Root: checkpoint.root,
  };
  for (const [name, value] of Object.entries(facts).filter(([, value]) => value)) {
    find("dl", HTMLElement, article).append(
      Object.assign(document.createElement("dt"), { textContent: name }),
      Object.assign(document.createElement("dd"), { textContent: value }),
    );
  }
  find("a", HTMLAnchorElement, article).href = URL.createObjectURL(new Blob([receipt], { type: "application/json" }));
  find("details", HTMLElement, article).hidden = false;
}

/**
 * Yields an answer's text as it comes. The answer is whole only if this ends without throwing.
 * @param {Response} response
 * @returns {AsyncGenerator<string>}
 */
async function* textOf(response) {
  if (!response.ok || !response.body) throw new Error("the question failed", { cause: await response.json() });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = "", piece; !(piece = await reader.read()).done; ) {
    const lines = (unfinished + piece.value).split("\n");
    unfinished = lines.pop() ?? "";
    for (const line of lines) {
      if (!/^data: ?\{/.test(line)) continue;
      const event = JSON.parse(line.slice("data:".length));
      if (event.error) throw new Error("the answer failed", { cause: event });
      const choice = event.choices?.[0];
      const reason = choice?.finish_reason;
      if (reason === "length") throw new BlindlotError("truncated", "the answer met the model's limit");
      if (reason && reason !== "stop") throw new Notice("The model stopped before the answer's end, so do not rely on it.");
      yield (choice?.delta?.content ?? "") + (choice?.delta?.refusal ?? "");
    }
  }
}

/** @param {import("./browser.js").Client} client @param {string} question @param {HTMLElement} article @param {AbortSignal} signal */
async function ask(client, question, article, signal) {
  const history = chat.turns.flatMap((turn) => [{ role: "user", content: turn.question }, { role: "assistant", content: turn.answer }]);
  const body = JSON.stringify({ stream: true, messages: [...history, { role: "user", content: question }] });
  const response = await client.fetch("chat/completions", { method: "POST", headers: chatHeaders(chat.name), body, signal });
  let answer = "";
  for await (const text of textOf(response)) {
    grow(article, () => (find(".answer", HTMLElement, article).textContent = answer += text));
  }
  return { question, answer, details: await client.details(response.headers.get("X-Request-Id") ?? "") };
}

/** @param {boolean} busy */
function setBusy(busy) {
  sendButton.hidden = sendButton.disabled = newButton.disabled = input.readOnly = busy;
  stopButton.hidden = !busy;
}

/** @param {import("./browser.js").Client} client */
async function send(client) {
  if (input.value.length > maxQuestion) throw new Notice(`That question is too long. This page takes ${maxQuestion.toLocaleString("en")} characters.`);
  if (input.value.trim() === "") return;
  const question = (chat.draft = input.value);
  const article = showTurn(question, "");
  const stop = new AbortController();
  let stoppedByKey = false;
  stopButton.onclick = (event) => {
    stoppedByKey = event.detail === 0;
    stop.abort("Stopped.");
  };
  article.ariaBusy = "true";
  input.value = "";
  setBusy(true);
  report("");
  try {
    save();
    const turn = await ask(client, question, article, stop.signal);
    grow(article, () => showDetails(article, turn.details));
    chat = { name: chat.name, turns: [...chat.turns, turn], draft: "" };
  } catch (error) {
    // Part of an answer may mislead, so none of it stays. The question goes back in the box.
    report(stop.signal.reason ?? error);
    stop.abort();
    article.remove();
    input.value = question;
  }
  article.ariaBusy = "false";
  setBusy(false);
  // Enter in the box sends, so a key that has pressed Stop must not land there.
  (stoppedByKey ? status : input).focus({ preventScroll: true });
  save();
}

for (const { question, answer, details } of chat.turns) showDetails(showTurn(question, answer), details);
turns.scrollIntoView(false);
input.value = chat.draft;
input.addEventListener("input", saveDraft);
try {
  const client = await connect({ config: await (await fetch("device.json")).arrayBuffer(), state: "chat" });
  find("#development", HTMLElement).hidden = !client.development;
  input.oninput = () => client.prepare();
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    if (!event.repeat) sendButton.click();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    send(client).catch(report);
  });
  // Send and Stop take each other's place, so the second half of a double click would undo the first.
  form.addEventListener("click", (event) => {
    if (event.detail < 2 || !(event.target instanceof HTMLButtonElement)) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
  newButton.onclick = () => {
    chat = newChat();
    saveDraft();
    turns.replaceChildren();
    report("");
  };
  setBusy(false);
  report("");
} catch (error) {
  report(error);
}
