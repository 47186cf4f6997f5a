# A cut JPEG passed for a whole one

**Found by** an independent test of the clients and nodes, by a model, as a lead. A test confirmed it.

**How it showed.** A JPEG that was cut short went on to the model.

**Cause.** A cut JPEG looks like one from a camera that leaves out the end marker.

**Fix.** For llama.cpp the node decodes a JPEG with no end marker, and rejects it if data is missing.

**Test.** `model.TestAJPEGWithNoEndMarkerPassesOnlyIfItIsWhole`.
