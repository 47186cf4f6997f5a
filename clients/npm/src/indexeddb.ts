// A device's state in a browser. Tabs share it under a Web Lock, which the browser releases when its holder ends.

import type { BrowserHost } from "./core.js";

const store = "records";

function settled<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB failed"));
  });
}

export async function openRecords(name: string): Promise<Pick<BrowserHost, "lock" | "load" | "save">> {
  if (!isSecureContext) throw new Error("the page must be served over HTTPS or from localhost, or its tabs cannot lock the state");
  let open: IDBDatabase | undefined;

  /** Opens the database again after the user has cleared the site's data, or the app has deleted it. */
  async function database(): Promise<IDBDatabase> {
    if (open) return open;
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(store);
    const opened = await settled(request);
    opened.onclose = opened.onversionchange = () => {
      opened.close();
      open = undefined;
    };
    return (open = opened);
  }

  await database();
  return {
    lock: () =>
      new Promise((granted, refused) => {
        const held = navigator.locks.request(name, () =>
          new Promise<void>((release) => {
            granted(async () => {
              release();
              await held;
            });
          }));
        held.catch(refused);
      }),
    async load(key) {
      return settled((await database()).transaction(store).objectStore(store).get(key) as IDBRequest<Uint8Array | undefined>);
    },
    async save(key, record) {
      // Anything less could bring back a spent redraw after a loss of power.
      const transaction = (await database()).transaction(store, "readwrite", { durability: "strict" });
      transaction.objectStore(store).put(record, key);
      transaction.commit();
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted a write"));
      });
    },
  };
}
