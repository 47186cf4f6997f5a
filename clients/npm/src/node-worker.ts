import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import path from "node:path";
import { rootCertificates } from "node:tls";
import { parentPort, workerData } from "node:worker_threads";
import { type NodeHost, startGo } from "./core.js";
import { folderLock } from "./folder-lock.js";
import { serve } from "./serve.js";

const dial: NodeHost["dial"] = (host, port) => {
  const socket = new net.Socket().setNoDelay();
  socket.on("error", () => undefined); // each read and write reports it
  const pieces = socket[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
  return {
    connected: (async () => once(socket.connect(Number(port), host), "connect"))(),
    read: async () => (await pieces.next()).value,
    write: (bytes) => new Promise((resolve, reject) => socket.write(bytes, (error) => (error ? reject(error) : resolve()))),
    close: () => socket.destroy(),
  };
};

async function hostFor(state: string): Promise<NodeHost> {
  if (process.platform === "win32") throw new Error("on Windows this package cannot keep a folder private: use blindlot-proxy");
  // The other clients lock their folder in another way, so this state must stand apart from theirs.
  const folder = path.resolve(workerData as string, state, "npm");
  await fs.promises.mkdir(folder, { recursive: true, mode: 0o700 });
  return { kind: "node", folder, lock: folderLock(folder), publicRoots: rootCertificates.join("\n"), dial };
}

async function start() {
  Object.assign(globalThis, { fs, path }); // for Go's package os
  const proxies = Object.entries(process.env as Record<string, string>).filter(([name]) => /^(https|no)_proxy$/i.test(name));
  const module = await WebAssembly.compile(await fs.promises.readFile(new URL("./blindlot.wasm", import.meta.url)));
  return startGo(module, Object.fromEntries(proxies));
}

parentPort?.on("message", serve((message) => parentPort?.postMessage(message), start, hostFor));
