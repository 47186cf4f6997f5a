// The boundary between JavaScript and the Go programs in ../wasm and ../../convert, inside the worker.

import "./wasm_exec.js";
import type { Status } from "./types.js";

export type Bytes = Uint8Array<ArrayBuffer>;
export type Fields = [name: string, value: string][];

export interface Question {
  method: string;
  path: string;
  headers: Fields;
  body: Bytes;
}

/** A part of a response. Only the first has headers. */
export interface Piece {
  status: number;
  headers: Fields;
  bytes: Bytes;
  end: "more" | "whole" | "cut";
}

/** The Go client. */
export interface Core {
  development: boolean;
  start(id: number, question: Question): void;
  read(id: number): Promise<Piece>;
  end(id: number, read: boolean): Promise<void> | undefined;
  status(): Promise<Status>;
  close(): Promise<void>;
}

/** Bytes from the network. */
export interface Source {
  /** Gives undefined at the end. */
  read(): Promise<Uint8Array | undefined>;
  close(): void;
}

export interface Socket extends Source {
  connected: Promise<unknown>;
  write(bytes: Bytes): Promise<void>;
}

export interface Reply extends Source {
  head: Promise<{ status: number; headers: Fields }>;
}

/** Waits for a lock that ends with its holder, and returns the function that releases it. */
export type Lock = () => Promise<() => Promise<void>>;

export interface BrowserHost {
  kind: "browser";
  /** Is a Lock whose release returns at once. Only its holder may load and save. */
  lock(): Promise<() => void>;
  load(name: string): Uint8Array | undefined | Promise<Uint8Array | undefined>;
  save(name: string, record: Bytes): Promise<void>;
  send(method: string, url: string, headers: Fields, body: Bytes | null): Reply;
  /** Queues for one of so many places for open answers. Closing leaves the queue, or frees the place. */
  place(places: number): { taken: Promise<void>; close(): void };
}

export interface NodeHost {
  kind: "node";
  lock: Lock;
  folder: string;
  /** The authorities for a trust root that names none, in PEM. */
  publicRoots: string;
  /** The environment's variables for proxies. They can be too long for the 8 KiB in which Go takes an environment. */
  proxies: Fields;
  dial(host: string, port: string): Socket;
}

/** What Go needs of its surroundings. A method must reject and never throw, which would end the Go program. */
export type Host = BrowserHost | NodeHost;

export type Open = (config: Uint8Array, host: Host, accountToken?: () => Promise<string | null>) => Promise<Core>;

/** A step's result, or else its error's code and message. */
export type Converted = [code: "ok" | "rejected" | "too-large", result: Uint8Array];

declare class Go {
  exit: () => void;
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Starts a Go program, which defines a global function. If that ever ends, the worker does too, with an uncaught error. */
export async function startGo(module: WebAssembly.Module): Promise<void> {
  const go = new Go();
  go.exit = () => {
    setTimeout(() => {
      throw new Error("the Go client has stopped");
    });
  };
  // This returns once main is waiting for calls.
  void go.run(await WebAssembly.instantiate(module, go.importObject));
}
