// Keeps the page current without reloading it, so that focus, selection and scrolling stay where the reader put them.
const every = 5000;

function inUse(element) {
  const selection = getSelection();
  return element.contains(document.activeElement) || (!selection.isCollapsed && selection.containsNode(element, true));
}

async function refresh() {
  const summary = document.getElementById("summary");
  try {
    const reply = await fetch(".", { cache: "no-store", signal: AbortSignal.timeout(every) });
    if (!reply.ok) throw new Error(reply.statusText);
    const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
    summary.className = fresh.getElementById("summary").className;
    for (const part of document.querySelectorAll("[data-live]")) {
      const next = fresh.getElementById(part.id);
      // The verdict never waits for the reader.
      if (next.innerHTML !== part.innerHTML && (part.id === "verdict" || !inUse(part))) part.replaceChildren(...next.childNodes);
    }
  } catch {
    summary.className = "unsure";
    document.getElementById("verdict").textContent = "This page cannot reach its monitor, so it may be out of date.";
  }
  setTimeout(refresh, every);
}

setTimeout(refresh, every);
