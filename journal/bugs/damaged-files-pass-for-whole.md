# Damaged PDFs, HEICs and recordings passed for whole

**Found by** an independent test, by a model.

**How it showed.** A report with 100 zeroed bytes arrived with 20 lines of 50, a cut HEIC half dark, and 4.9 s of a note of 30. A HEIC lost its second photo, and one of ten-bit grey most of its ink.

**Cause.** PDFium, libheif, FFmpeg and `decodeAudioData` stop or skip at damage without an error. The clients took only a HEIC's primary photo, and Pillow clipped 16-bit greys.

**Fix.** The [shared converter](../faithful-files.md) unpacks each stream that a page uses, checks each tile's bytes, and walks a recording's container, whose length the decoded sound must reach. FFmpeg is told to check sums and to stop at errors. Each photo of a HEIC is sent.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with the files `cut*`, `hole*` and `*.heic`; `TestADecoderThatStopsEarlyIsFoundOut` in `clients/convert`.
