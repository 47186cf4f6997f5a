import { lookup } from "node:dns/promises";
import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { NodeHost } from "./core.js";

/** Milliseconds that one address has to itself, as RFC 8305 advises. */
const headStart = 250;

/**
 * Tries a name's addresses in turn, and takes the first that connects. Earlier attempts stay open meanwhile.
 * Node.js itself would drop each after 250 ms, and so never connect on a slow link if the last address has no route.
 */
export const dial: NodeHost["dial"] = (host, port) => {
  const attempts: net.Socket[] = [];
  let over = false;
  const dropAllBut = (kept?: net.Socket) => {
    over = true;
    for (const socket of attempts) if (socket !== kept) socket.destroy(new Error("the socket was closed"));
  };

  async function attempt(address: string): Promise<net.Socket> {
    if (over) throw new Error("the socket was closed");
    const socket = new net.Socket().setNoDelay();
    attempts.push(socket.on("error", () => undefined)); // each read and write reports it
    await once(socket.connect(Number(port), address), "connect");
    return socket;
  }

  async function race() {
    let turn: Promise<unknown> = Promise.resolve();
    const socket = await Promise.any((await lookup(host, { all: true })).map(({ address }) => {
      const connecting = turn.then(() => attempt(address));
      turn = turn.then(() => Promise.race([sleep(headStart), connecting.catch(() => undefined)]));
      return connecting;
    })).catch((all: unknown) => Promise.reject((all as AggregateError).errors[0] as Error));
    dropAllBut(socket);
    return { socket, pieces: socket[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined> };
  }

  const connected = race();
  return {
    connected,
    read: async () => (await (await connected).pieces.next()).value,
    write: (bytes) => connected.then(({ socket }) => new Promise((resolve, reject) => socket.write(bytes, (error) => (error ? reject(error) : resolve())))),
    close: () => dropAllBut(),
  };
};
