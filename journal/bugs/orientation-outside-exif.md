# An orientation that is stored outside EXIF is dropped

**Found by** an independent test, by a model.

**How it showed.** A JPEG whose orientation was only in XMP, and a PNG that had it only in a "Raw profile type exif" text, reached the model sideways, with no error. Pillow turns both. llama.cpp alone does not.

**Cause.** The phone reads an orientation only from an EXIF segment or chunk, and removes all other metadata.

**Fix.** The phone [reads both](../cleaning-inside.md).

**Test.** `photo.TestAnOrientationOutsideEXIFIsKept`.
