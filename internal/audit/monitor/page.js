// Keeps the page current without reloading it, so that focus, selection and scrolling stay where the reader put them.
const every = 5000;
let timer, request, asked = Date.now();

const keyOf = node => `${node.nodeName} ${node.id} ${node.dataset?.key}`;

// patch makes a node like the next, and touches only what differs.
function patch(node, next) {
  if (node.isEqualNode(next)) return;
  if (node.nodeType !== Node.ELEMENT_NODE) {
    node.data = next.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!next.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of next.attributes) node.setAttribute(name, value);
  const keys = new Set([...next.childNodes].map(keyOf));
  for (const child of [...node.childNodes]) if (!keys.has(keyOf(child))) child.remove();
  let at = node.firstChild;
  for (const child of [...next.childNodes]) {
    if (at && keyOf(at) === keyOf(child)) {
      patch(at, child);
      at = at.nextSibling;
    } else {
      node.insertBefore(child, at);
    }
  }
  while (at?.nextSibling) at.nextSibling.remove();
  at?.remove();
}

function doubt(verdict = "This page may be out of date, and is asking its monitor.") {
  document.body.className = "old";
  document.getElementById("summary").className = "unsure";
  document.getElementById("verdict").textContent = verdict;
}

function stop() {
  clearTimeout(timer);
  request?.abort();
}

async function refresh() {
  stop();
  const { signal } = (request = new AbortController());
  // Timers do not run in a hidden tab or a sleeping machine.
  if (Date.now() - asked > 3 * every) doubt();
  asked = Date.now();
  try {
    const reply = await fetch(".", { cache: "no-store", signal: AbortSignal.any([signal, AbortSignal.timeout(every)]) });
    const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
    if (!reply.ok || !fresh.getElementById("verdict")) throw new Error(reply.statusText);
    patch(document.body, fresh.body);
  } catch {
    if (signal.aborted) return;
    doubt("This page cannot reach its monitor, so it may be out of date.");
  }
  timer = setTimeout(refresh, every);
}

// A browser may keep the page as it is left, and show it again on Back.
addEventListener("pagehide", () => { stop(); doubt(); });
addEventListener("pageshow", event => event.persisted && refresh());
document.addEventListener("visibilitychange", () => document.hidden || refresh());
timer = setTimeout(refresh, every);
