// A lock on a folder that ends with its holder, however that ends, and never while the holder is only paused.
//
// Node.js cannot lock a file. So each contender listens on a socket file of its own, its claim, and then looks for others.
// It holds the lock if no other claim answers. Of two contenders the later one always sees the earlier. A dead one's claim
// refuses connections, and since no name is used twice, anyone may remove it.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import type { Lock } from "./core.js";

const claimPrefix = "claim-";
const draftPrefix = "draft-";
/** The longest path of a socket on macOS. Node.js cuts a longer one short without a word. */
const maxSocketPath = 103;

const errno = (error: unknown) => (error as NodeJS.ErrnoException).code;

interface Claim {
  name: string;
  stands(): boolean;
  withdraw(): void;
}

/** Makes a claim, unless a rival takes its draft for a dead contender's. */
async function claim(folder: string): Promise<Claim | undefined> {
  // Claims sort by age, so that the oldest goes first.
  const id = Date.now().toString(36) + randomBytes(9).toString("base64url");
  const name = claimPrefix + id;
  const draft = `${folder}/${draftPrefix}${id}`;
  if (Buffer.byteLength(draft) > maxSocketPath) throw new Error(`the path ${folder} is too long to hold a socket`);
  const waiting: net.Socket[] = [];
  const server = net.createServer((rival) => waiting.push(rival.on("error", () => undefined)));
  await once(server.listen(draft), "listening");
  try {
    // A socket refuses connections between bind and listen, so it gets a claim's name only now.
    fs.renameSync(draft, `${folder}/${name}`);
  } catch (error) {
    server.close();
    if (errno(error) === "ENOENT") return undefined;
    throw error;
  }
  return {
    name,
    stands: () => server.listening,
    withdraw() {
      server.close();
      for (const rival of waiting) rival.destroy();
      fs.rmSync(`${folder}/${name}`, { force: true });
    },
  };
}

/** Returns once another's socket has closed, and calls whenLive if it had not yet. */
async function outwait(path: string, whenLive: () => void): Promise<void> {
  const socket = net.connect(path, whenLive).resume();
  try {
    await once(socket, "close");
  } catch (error) {
    if (errno(error) === "ENOENT") return;
    if (errno(error) === "ECONNREFUSED") {
      fs.rmSync(path, { force: true });
      return;
    }
    if (errno(error) !== "ECONNRESET") throw error;
  }
  // Only a refusal proves it gone: a process that is out of descriptors also closes its connections.
  return outwait(path, whenLive);
}

/** Reports whether a claim has won. It gives way to an older one, and waits for a younger one, which may hold the lock already. */
async function contend(folder: string, own: Claim): Promise<boolean> {
  for (const rival of fs.readdirSync(folder).sort()) {
    if (rival.startsWith(draftPrefix)) fs.rmSync(`${folder}/${rival}`, { force: true });
    if (!rival.startsWith(claimPrefix) || rival === own.name) continue;
    await outwait(`${folder}/${rival}`, () => {
      if (rival < own.name) own.withdraw();
    });
    if (!own.stands()) return false;
  }
  return true;
}

export function folderLock(path: string): Lock {
  return async () => {
    const descriptor = fs.openSync(path, "r");
    // On Linux this gives any folder a path that is short enough for a socket.
    const folder = process.platform === "linux" ? `/proc/self/fd/${String(descriptor)}` : path;
    let own: Claim | undefined;
    const release = () => {
      own?.withdraw();
      fs.closeSync(descriptor);
    };
    try {
      do own = await claim(folder);
      while (!own || !(await contend(folder, own)));
    } catch (error) {
      release();
      throw error;
    }
    return () => Promise.resolve().then(release);
  };
}
