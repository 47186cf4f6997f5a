// What this package uses of libheif-js, whose own types do not cover its bundles.

declare module "libheif-js/wasm-bundle.js" {
  interface Failure {
    code: unknown;
  }

  export interface Handle {
    readonly handle: unique symbol;
  }

  interface Decoded {
    image: unknown;
    channels: [{ width: number; height: number; stride: number; data: Uint8Array }];
  }

  export interface Libheif {
    heif_error_code: { heif_error_Ok: unknown };
    heif_colorspace: { heif_colorspace_RGB: unknown };
    heif_chroma: { heif_chroma_interleaved_RGBA: unknown };
    heif_context_alloc(): unknown;
    heif_context_read_from_memory(context: unknown, file: Uint8Array): Failure;
    heif_js_context_get_list_of_top_level_image_IDs(context: unknown): number[] | Failure;
    heif_js_context_get_image_handle(context: unknown, id: number): Handle | Failure;
    heif_image_handle_get_width(handle: Handle): number;
    heif_image_handle_get_height(handle: Handle): number;
    heif_js_decode_image2(handle: Handle, colorspace: unknown, chroma: unknown): Decoded | Failure | Promise<Decoded | Failure>;
    heif_image_release(image: unknown): void;
    heif_image_handle_release(handle: Handle): void;
    heif_context_free(context: unknown): void;
  }

  const libheif: Libheif;
  export default libheif;
}

declare module "libheif-js/libheif-wasm/libheif-bundle.mjs" {
  export default function start(): import("libheif-js/wasm-bundle.js").Libheif | Promise<import("libheif-js/wasm-bundle.js").Libheif>;
}
