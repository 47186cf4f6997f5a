// Has PDFium save a copy of a PDF, for which @hyzyla/pdfium has no method.

import type { PDFiumLibrary } from "@hyzyla/pdfium";
import { BlindlotError } from "./errors.js";

/** What this uses of the library's Emscripten module. */
interface Module {
  HEAPU8: Uint8Array;
  HEAPU32: Uint32Array;
  wasmExports: { malloc(size: number): number; __indirect_function_table: WebAssembly.Table };
  _FPDF_LoadMemDocument(data: number, size: number, password: number): number;
  _FPDF_GetLastError(): number;
  _FPDF_SaveAsCopy(document: number, writer: number, flags: number): number;
  _FPDF_CloseDocument(document: number): void;
}

const [wrongPassword, unknownSecurity] = [4, 5];
const removeSecurity = 3;

/** Only a function of WebAssembly can go in a table. This is (module (func (export "f") (import "m" "f") (param i32 i32 i32) (result i32))). */
const wrapper = Uint8Array.of(0, 97, 115, 109, 1, 0, 0, 0, 1, 8, 1, 96, 3, 127, 127, 127, 1, 127, 2, 7, 1, 1, 109, 1, 102, 0, 0, 7, 5, 1, 1, 102, 0, 0);

/** Returns the file decrypted, and with a plain structure. */
export async function savedCopy(library: PDFiumLibrary, file: Uint8Array): Promise<Uint8Array> {
  const pdfium = (library as unknown as { module: Module }).module;
  const [data, writer] = [pdfium.wasmExports.malloc(file.length), pdfium.wasmExports.malloc(8)];
  pdfium.HEAPU8.set(file, data);
  const document = pdfium._FPDF_LoadMemDocument(data, file.length, 0);
  if (!document) {
    const encrypted = [wrongPassword, unknownSecurity].includes(pdfium._FPDF_GetLastError());
    throw encrypted ? new BlindlotError("rejected", "the PDF is encrypted: save a copy without its password") : new Error("the PDF cannot be read");
  }

  const blocks: Uint8Array<ArrayBuffer>[] = [];
  const write = (_: number, block: number, size: number) => blocks.push(pdfium.HEAPU8.slice(block, block + size));
  // The table cannot grow, but its first place is always empty.
  const [version, place] = [1, 0];
  pdfium.wasmExports.__indirect_function_table.set(place, (await WebAssembly.instantiate(wrapper, { m: { f: write } })).instance.exports.f);
  pdfium.HEAPU32.set([version, place], writer / 4);
  if (!pdfium._FPDF_SaveAsCopy(document, writer, removeSecurity)) throw new Error("the PDF cannot be copied");
  pdfium._FPDF_CloseDocument(document);
  return new Uint8Array(await new Blob(blocks).arrayBuffer());
}
