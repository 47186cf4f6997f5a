# Some valid files were refused or spoilt

**Found by** independent tests of the cleaners, by models, as leads. Tests with files built by hand confirmed them.

**How it showed.** An animated AVIF lost its tracks but still named them, so decoders failed. Refused were OS/2's bitmaps, one with no padding after its last row, a JPEG with a lone marker or with no end marker before padding or a second picture, and an MP3 that starts with padding or in mid-frame. A bitmap with its reserved bytes set passed through `Ask` uncleaned.

**Cause.** The cleaners knew only the usual form of each.

**Fix.** An animated AVIF or HEIF is refused, as a video is, and a still one no longer names a sequence. The other forms are read.

**What is left.** An MP3 in free format is refused, and so is a bitmap that wraps a JPEG or PNG.

**Test.** `photo.TestAnAnimatedAVIFIsRefusedAndAStillOneNamesNoSequence`, `photo.TestFilesThatDecodersReadAreNotRefused`.

**See also** [cut-jpeg-passes-for-whole](cut-jpeg-passes-for-whole.md).
