// Turns PDF pages and HEIC into JPEG, and recordings into WAV. Only pixels and samples pass, so no metadata does.
// The libraries skip what they cannot read, so the steps of clients/convert check each file.

import type { Handle, Libheif } from "libheif-js/wasm-bundle.js";
import type { Bytes } from "./core.js";
import { BlindlotError } from "./errors.js";
import { savedCopy } from "./pdfium.js";
import type { Step } from "./steps.js";

const maxPhotos = 64; // as many as a question may hold
const pagePixels = 2000; // on its longer side, which is 170 dpi for A4
const maxPhotoPixels = 64 << 20;
const maxChannels = 8;
export const sampleRate = 16_000; // at which models of speech listen

/** What browsers and Node.js do in ways of their own. */
export interface Codecs {
  startPDFium(): Promise<import("@hyzyla/pdfium").PDFiumLibrary>;
  libheif(): Promise<Libheif>;
  /** Returns the function that gives each channel's samples, at sampleRate. */
  soundDecoder(): (file: Bytes) => Promise<Float32Array[]>;
}

export type Decoder = (file: Bytes, codecs: Codecs, step: Step) => Promise<Uint8Array[]>;

/** Returns the error for an optional package that cannot be imported. Each import needs a try of its own, or webpack fails an app that lacks the package. */
export function missing(name: string, cause: unknown): BlindlotError {
  return new BlindlotError("rejected", `converting this file needs the package ${name}, which could not be imported`, { cause });
}

export const pdfPages: Decoder = async (file, codecs, step) => {
  // Each file gets a PDFium of its own, whose memory goes with it.
  const library = await codecs.startPDFium();
  const document = await library.loadDocument(await step("pdf", file, await savedCopy(library, file)));
  const pages = [];
  for (const page of document.pages()) {
    const { originalWidth, originalHeight } = page.getOriginalSize();
    const scale = pagePixels / Math.max(originalWidth, originalHeight);
    const size = { width: Math.ceil(originalWidth * scale), height: Math.ceil(originalHeight * scale) };
    const { width, data } = await page.render({ ...size, scale: 1, render: "bitmap" });
    pages.push(await step("jpeg", width, data));
  }
  return pages;
};

// This calls libheif's own functions, since the package's classes print their errors on the app's standard output.
export const heicPhoto: Decoder = async (file, codecs, step) => {
  const heif = await codecs.libheif();
  await step("heic", file);
  const context = heif.heif_context_alloc();
  const [handles, photos] = [[] as Handle[], [] as Uint8Array[]];
  try {
    if (heif.heif_context_read_from_memory(context, file).code !== heif.heif_error_code.heif_error_Ok) throw new Error("the HEIC cannot be read");
    for (const id of unlessFailed(heif.heif_js_context_get_list_of_top_level_image_IDs(context))) handles.push(unlessFailed(heif.heif_js_context_get_image_handle(context, id)));
    if (handles.length === 0) throw new Error("the HEIC has no photo");
    const pixels = handles.reduce((sum, handle) => sum + heif.heif_image_handle_get_width(handle) * heif.heif_image_handle_get_height(handle), 0);
    if (handles.length > maxPhotos || pixels > maxPhotoPixels) {
      throw new BlindlotError("too-large", `a HEIC may have ${String(maxPhotoPixels >> 20)} megapixels, in ${String(maxPhotos)} photos`);
    }
    for (const handle of handles) photos.push(await step("jpeg", ...(await pixelsOf(heif, handle))));
    return photos;
  } finally {
    for (const handle of handles) heif.heif_image_handle_release(handle);
    heif.heif_context_free(context);
  }
};

/** Returns a photo's width, and its opaque pixels as red, green, blue and alpha. */
async function pixelsOf(heif: Libheif, handle: Handle): Promise<[number, Uint8Array]> {
  const decoded = unlessFailed(await heif.heif_js_decode_image2(handle, heif.heif_colorspace.heif_colorspace_RGB, heif.heif_chroma.heif_chroma_interleaved_RGBA));
  try {
    const [{ width, height, stride, data: rows }] = decoded.channels;
    const data = new Uint8ClampedArray(4 * width * height);
    for (let y = 0; y < height; y++) data.set(rows.subarray(y * stride, y * stride + 4 * width), 4 * y * width);
    layOnWhite(data);
    return [width, new Uint8Array(data.buffer)];
  } finally {
    heif.heif_image_release(decoded.image);
  }
}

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

export const recording: Decoder = async (file, codecs, step) => {
  const decode = codecs.soundDecoder();
  await step("sound", file);
  const channels = await decode(file);
  if (channels.length > maxChannels) throw new BlindlotError("too-large", `a recording may have ${String(maxChannels)} channels`);
  const samples = new DataView(new ArrayBuffer(2 * channels.length * (channels[0]?.length ?? 0)));
  channels.forEach((channel, at) => {
    channel.forEach((sample, i) => samples.setInt16(2 * (i * channels.length + at), Math.round(32767 * Math.max(-1, Math.min(1, sample))), true));
  });
  return [await step("wav", file, channels.length, new Uint8Array(samples.buffer))];
};
