/**
 * Waits for one of so many places, which all the origin's tabs share, and keeps it until the signal aborts or the worker ends.
 * Callers get their places in the order in which they asked.
 */
export async function takePlace(places: number, signal: AbortSignal): Promise<void> {
  const left = new Promise((resolve) => signal.addEventListener("abort", resolve));
  await navigator.locks.request("blindlot-place-queue", { signal }, () => new Promise<void>((taken, failed) => {
    const others = new AbortController();
    const wanted = AbortSignal.any([signal, others.signal]);
    for (let n = 0; n < places; n++) {
      navigator.locks.request(`blindlot-place-${String(n)}`, { signal: wanted }, async () => {
        if (wanted.aborted) return;
        taken();
        others.abort();
        await left;
      }).catch(failed);
    }
    void left.then(failed);
  }));
}
