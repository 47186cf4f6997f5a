// A device's state in a browser. Tabs share it under a Web Lock, which the browser releases when its holder ends.

import type { BrowserHost } from "./core.js";
import { BlindlotError } from "./errors.js";

/** The version of the database's layout and of its lock. Each record has a version of its own, which Go reads. */
const version = 1;
const store = "records";
/**
 * The names of the few records that an update reads in any case. Below them lie the receipts of named answers, "answer-000" and so on,
 * and above them the pages of idle chats, "ties-". There may be thousands of either, so each of those is read when Go asks for it.
 */
const usualNames = () => IDBKeyRange.bound("answers", "ties-", false, true);

type Records = Map<IDBValidKey, Uint8Array | undefined>;

function settled<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB failed"));
  });
}

function explainNewer(error: unknown): never {
  const newer = error instanceof DOMException && error.name === "VersionError";
  throw newer ? new BlindlotError("update-app", "a newer version of this package has stored the device's state") : error;
}

/** Waits for a Web Lock, and returns the function that releases it. */
function acquire(name: string): Promise<() => void> {
  return new Promise((granted, refused) => {
    navigator.locks.request(name, () => new Promise<void>((release) => granted(release))).catch(refused);
  });
}

/** Reads the usual records in one trip to the browser's storage, which costs far more than their bytes do. */
async function readAll(database: IDBDatabase): Promise<Records> {
  const transaction = database.transaction(store);
  const records = transaction.objectStore(store);
  const names = usualNames();
  const read = Promise.all([settled(records.getAllKeys(names)), settled(records.getAll(names) as IDBRequest<Uint8Array[]>)]);
  transaction.commit(); // or the next write would wait a trip for that
  const [keys, values] = await read;
  return new Map(keys.map((key, i) => [key, values[i]]));
}

export async function openRecords(name: string): Promise<Pick<BrowserHost, "lock" | "load" | "save">> {
  if (!isSecureContext) throw new Error("the page must be served over HTTPS or from localhost, or its tabs cannot lock the state");
  let open: IDBDatabase | undefined;
  /** The usual records, while this worker has the lock. */
  let records: Records = new Map();
  /** Releases a lock that Go has given up, and has not yet returned from the call in which it did. */
  let unreleased: (() => void) | undefined;

  /** Opens the database again after the user has cleared the site's data, or the app has deleted it. */
  async function database(): Promise<IDBDatabase> {
    if (open) return open;
    const request = indexedDB.open(name, version);
    request.onupgradeneeded = () => request.result.createObjectStore(store);
    const opened = await settled(request).catch(explainNewer);
    opened.onclose = opened.onversionchange = () => {
      opened.close();
      open = undefined;
    };
    return (open = opened);
  }

  async function readOne(key: string): Promise<Uint8Array | undefined> {
    return settled((await database()).transaction(store).objectStore(store).get(key) as IDBRequest<Uint8Array | undefined>);
  }

  await database();
  return {
    async lock() {
      if (unreleased) {
        const release = unreleased;
        unreleased = undefined;
        return release;
      }
      const release = await acquire(name);
      try {
        records = await readAll(await database());
      } catch (error) {
        release();
        throw error;
      }
      // A question begins with two updates in a row. The second takes the lock over, and then lets other tabs have their turn.
      return () => {
        unreleased = release;
        queueMicrotask(() => {
          unreleased?.();
          unreleased = undefined;
        });
      };
    },
    load: (key) => (usualNames().includes(key) ? records.get(key) : readOne(key)),
    async save(key, record) {
      // Anything less could bring back a spent redraw after a loss of power.
      const transaction = (await database()).transaction(store, "readwrite", { durability: "strict" });
      transaction.objectStore(store).put(record, key);
      transaction.commit();
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted a write"));
      });
      if (usualNames().includes(key)) records.set(key, record);
    },
  };
}
