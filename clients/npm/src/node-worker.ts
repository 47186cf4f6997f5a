import fs from "node:fs";
import path from "node:path";
import { rootCertificates } from "node:tls";
import { parentPort, workerData } from "node:worker_threads";
import type { NodeHost } from "./core.js";
import { BlindlotError } from "./errors.js";
import { folderLock } from "./folder-lock.js";
import { dial } from "./node-dial.js";
import { serve } from "./serve.js";

/** An empty file, whose name gives the version of the folder's layout and of its lock. Each record has a version of its own, which Go reads. */
const versionFile = "version-1";

async function openFolder(folder: string): Promise<void> {
  await fs.promises.mkdir(folder, { recursive: true, mode: 0o700 });
  const versions = (await fs.promises.readdir(folder)).filter((name) => /^version-\d+$/.test(name));
  if (versions.some((name) => name !== versionFile)) throw new BlindlotError("update-app", `a newer version of this package has stored the state in ${folder}`);
  if (versions.length === 0) await fs.promises.writeFile(path.join(folder, versionFile), "", { mode: 0o600 });
}

async function hostFor(state: string): Promise<NodeHost> {
  if (process.platform === "win32") throw new Error("on Windows this package cannot keep a folder private: use blindlot-proxy");
  // The other clients lock their folder in another way, so this state must stand apart from theirs.
  const folder = path.resolve(workerData as string, state, "npm");
  await openFolder(folder);
  const proxies = Object.entries(process.env as Record<string, string>).filter(([name]) => /^(https|no)_proxy$/i.test(name));
  // Node.js too goes on without a file that it cannot read, and has warned of it.
  const addedRoots = await fs.promises.readFile(process.env.NODE_EXTRA_CA_CERTS ?? "", "utf8").catch(() => "");
  return { kind: "node", folder, lock: folderLock(folder), publicRoots: [...rootCertificates, addedRoots.trim()].join("\n"), proxies, dial };
}

async function compile(program: "client" | "converter") {
  Object.assign(globalThis, { fs, path }); // for Go's package os
  const file = program === "client" ? new URL("./blindlot.wasm", import.meta.url) : new URL("./convert.wasm", import.meta.url);
  return WebAssembly.compile(await fs.promises.readFile(file));
}

parentPort?.on("message", serve((message) => parentPort?.postMessage(message), compile, hostFor));
