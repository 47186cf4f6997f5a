// Turns PDF pages and HEIC into JPEG, and recordings into WAV. Only pixels and samples pass, so no metadata does.

import type { Bytes } from "./core.js";
import { BlindlotError } from "./errors.js";

const maxPages = 64; // as many photos as a question may hold
const pagePixels = 2000; // on its longer side, which is 170 dpi for A4
const maxPhotoPixels = 64 << 20;
const maxMinutes = 12; // as much as fits in a question
export const jpegQuality = 90;
export const sampleRate = 16_000; // at which models of speech listen

/** Opaque pixels, as red, green, blue and alpha. */
export interface Pixels {
  width: number;
  height: number;
  data: Uint8ClampedArray<ArrayBuffer>;
}

/** What browsers and Node.js do in ways of their own. */
export interface Codecs {
  startPDFium(): Promise<import("@hyzyla/pdfium").PDFiumLibrary>;
  libheif(): Promise<import("libheif-js/wasm-bundle.js").Libheif>;
  encodeJPEG(pixels: Pixels): Promise<Uint8Array>;
  /** Returns each channel's samples, at sampleRate. */
  decodeSound(file: Bytes): Promise<Float32Array[]>;
}

export type Decoder = (file: Bytes, codecs: Codecs) => Promise<Uint8Array[]>;

/** Returns the error for an optional package that cannot be imported. Each import needs a try of its own, or webpack fails an app that lacks the package. */
export function missing(name: string, cause: unknown): BlindlotError {
  return new BlindlotError("rejected", `converting this file needs the package ${name}, which could not be imported`, { cause });
}

export const pdfPages: Decoder = async (file, codecs) => {
  // Each file gets a PDFium of its own, whose memory goes with it.
  const library = await codecs.startPDFium();
  const document = await library.loadDocument(file).catch((error: unknown) => {
    throw /password|security/i.test(String(error)) ? new BlindlotError("rejected", "the PDF is encrypted: save a copy without its password") : error;
  });
  const count = document.getPageCount();
  if (count > maxPages) throw new BlindlotError("too-large", `a PDF may have ${String(maxPages)} pages, and this one has ${String(count)}`);
  if (count === 0) throw new Error("the PDF has no pages");
  const pages = [];
  for (const page of document.pages()) {
    const { originalWidth, originalHeight } = page.getOriginalSize();
    const scale = pagePixels / Math.max(originalWidth, originalHeight);
    const size = { width: Math.ceil(originalWidth * scale), height: Math.ceil(originalHeight * scale) };
    const { width, height, data } = await page.render({ ...size, scale: 1, render: "bitmap", renderFormFields: true });
    pages.push(await codecs.encodeJPEG({ width, height, data: new Uint8ClampedArray(data) }));
    await new Promise((resolve) => setTimeout(resolve)); // so that the app's other work runs between pages
  }
  return pages;
};

// This calls libheif's own functions, since the package's classes print their errors on the app's standard output.
export const heicPhoto: Decoder = async (file, codecs) => {
  const heif = await codecs.libheif();
  const context = heif.heif_context_alloc();
  let handle, decoded;
  try {
    if (heif.heif_context_read_from_memory(context, file).code !== heif.heif_error_code.heif_error_Ok) throw new Error("the HEIC cannot be read");
    handle = unlessFailed(heif.heif_js_context_get_primary_image_handle(context));
    if (heif.heif_image_handle_get_width(handle) * heif.heif_image_handle_get_height(handle) > maxPhotoPixels) {
      throw new BlindlotError("too-large", `a HEIC photo may have ${String(maxPhotoPixels >> 20)} megapixels`);
    }
    decoded = unlessFailed(await heif.heif_js_decode_image2(handle, heif.heif_colorspace.heif_colorspace_RGB, heif.heif_chroma.heif_chroma_interleaved_RGBA));
    const [{ width, height, stride, data: rows }] = decoded.channels;
    const data = new Uint8ClampedArray(4 * width * height);
    for (let y = 0; y < height; y++) data.set(rows.subarray(y * stride, y * stride + 4 * width), 4 * y * width);
    layOnWhite(data);
    return [await codecs.encodeJPEG({ width, height, data })];
  } finally {
    if (decoded) heif.heif_image_release(decoded.image);
    if (handle) heif.heif_image_handle_release(handle);
    heif.heif_context_free(context);
  }
};

function unlessFailed<T extends object>(result: T | { code: unknown }): T {
  if ("code" in result) throw new Error("the HEIC cannot be decoded");
  return result;
}

/** JPEG has no transparency, and dropping it would show what the photo hides. */
function layOnWhite(data: Uint8ClampedArray): void {
  for (let at = 3; at < data.length; at += 4) {
    const alpha = (data[at] ?? 255) / 255;
    if (alpha === 1) continue;
    for (let i = at - 3; i < at; i++) data[i] = (data[i] ?? 0) * alpha + 255 * (1 - alpha);
    data[at] = 255;
  }
}

export const recording: Decoder = async (file, codecs) => {
  const channelData = await codecs.decodeSound(file);
  const length = channelData[0]?.length ?? 0;
  if (length === 0) throw new Error("the recording has no sound");
  if (length > sampleRate * 60 * maxMinutes) throw new BlindlotError("too-large", `a recording may last ${String(maxMinutes)} minutes`);
  const mono = new Float32Array(length);
  for (const channel of channelData) channel.forEach((sample, i) => (mono[i] = (mono[i] ?? 0) + sample / channelData.length));
  return [wav(mono)];
};

/** Returns a WAV of one channel, with 16 bits to a sample. */
function wav(samples: Float32Array): Uint8Array {
  const head = 44;
  const file = new Uint8Array(head + 2 * samples.length);
  const view = new DataView(file.buffer);
  const [pcmInOneChannel, twoBytesOf16Bits] = [0x0001_0001, 0x0010_0002];
  const words = ["RIFF", file.length - 8, "WAVE", "fmt ", 16, pcmInOneChannel, sampleRate, 2 * sampleRate, twoBytesOf16Bits, "data", file.length - head];
  words.forEach((word, i) => (typeof word === "string" ? file.set(new TextEncoder().encode(word), 4 * i) : view.setUint32(4 * i, word, true)));
  samples.forEach((sample, i) => view.setInt16(head + 2 * i, Math.round(32767 * Math.max(-1, Math.min(1, sample))), true));
  return file;
}
