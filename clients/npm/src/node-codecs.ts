import { type Codecs, missing } from "./decoders.js";
import { BlindlotError } from "./errors.js";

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

/** Node.js has no decoders of its own, so each comes from an optional package. Those for recordings bring code under the GPL, which an app could not ship. */
export const codecs: Codecs = {
  startPDFium: async () => (await importPDFium()).PDFiumLibrary.init(),
  libheif: async () => (await importLibheif()).default,
  soundDecoder() {
    throw new BlindlotError("rejected", "this recording cannot be converted under Node.js: send it as WAV or MP3");
  },
};
