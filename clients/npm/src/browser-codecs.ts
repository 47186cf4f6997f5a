import { type Codecs, missing, sampleRate } from "./decoders.js";

async function importPDFium() {
  try {
    return await import("@hyzyla/pdfium/browser/base64");
  } catch (cause) {
    throw missing("@hyzyla/pdfium", cause);
  }
}

async function importLibheif() {
  try {
    return await import("libheif-js/libheif-wasm/libheif-bundle.mjs");
  } catch (cause) {
    throw missing("libheif-js", cause);
  }
}

/** A browser decodes sound by itself. The two packages hold their WebAssembly inside, so a bundler needs no setting. */
export const codecs: Codecs = {
  async startPDFium() {
    const { PDFiumLibrary } = await importPDFium();
    return PDFiumLibrary.init({ disableBase64Warning: true });
  },
  libheif: async () => (await importLibheif()).default(),
  soundDecoder: () => async (file) => {
    const sound = await new OfflineAudioContext(1, 1, sampleRate).decodeAudioData(file.slice().buffer);
    return Array.from({ length: sound.numberOfChannels }, (_, i) => sound.getChannelData(i));
  },
};
