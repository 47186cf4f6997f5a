import { type Codecs, jpegQuality, missing } from "./decoders.js";

async function importPDFium() {
  try {
    return await import("@hyzyla/pdfium");
  } catch (cause) {
    throw missing("@hyzyla/pdfium", cause);
  }
}

async function importLibheif() {
  try {
    return await import("libheif-js/wasm-bundle.js");
  } catch (cause) {
    throw missing("libheif-js", cause);
  }
}

async function importJPEG() {
  try {
    return await import("jpeg-js");
  } catch (cause) {
    throw missing("jpeg-js", cause);
  }
}

async function importSound() {
  try {
    return await import("@audio/decode");
  } catch (cause) {
    throw missing("@audio/decode", cause);
  }
}

/** Node.js has no decoders of its own, so each comes from an optional package. */
export const codecs: Codecs = {
  startPDFium: async () => (await importPDFium()).PDFiumLibrary.init(),
  libheif: async () => (await importLibheif()).default,
  encodeJPEG: async (pixels) => (await importJPEG()).default.encode(pixels, jpegQuality).data,
  decodeSound: async (file) => (await importSound()).default(file),
};
