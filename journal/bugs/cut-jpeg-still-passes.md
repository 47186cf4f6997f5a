# A cut JPEG was answered, if zeros or an end marker followed the cut

**Found by** an independent test, by a model. Script: `t2-cut-jpeg-still-passes`.

**How it showed.** With cuts at each tenth, llama.cpp answered for 6 of 9 progressive files that ended in zeros, and for 9 of 9 that a program had closed with an end marker.

**Cause.** The node decoded only files with no end marker, and zeros are valid coded data.

**Fix.** For llama.cpp the node decodes every JPEG, without any zeros at its end, and refuses one that runs out. That costs a decoding for each upright photo, as each sideways one already did.
A file with an end marker still passes unchecked if it is over 64 megapixels or Go cannot decode its kind. So does a progressive one that was cut exactly between two scans, which is the whole picture, but blurred.

**Test.** `model.TestAJPEGWithNoEndMarkerPassesOnlyIfItIsWhole`, which now tries each of the three endings.
