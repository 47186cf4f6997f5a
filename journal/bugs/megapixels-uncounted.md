# The limit on pixels missed several formats

**Found by** an independent test of the node and its connectors, by a model. Script: `megapixels-uncounted`.

**How it showed.** 64 WebP, HEIF or AVIF pictures of 16,000 by 16,000, or a TIFF of 60 such pages, reached the model server.

**Cause.** Those cleaners left the size at 0, as did BMP, and a TIFF counted its largest page.

**Fix.** Each reads its size, and a TIFF's pages are summed.

**Test.** `photo.TestEveryFormatsPixelsAreCounted`.
