# vLLM did not see what some photos show

**Found by** an independent test, by a model.

**How it showed.** Files that read "5 mg" and "90 g" gave the same log probabilities, with status 200, as a TIFF's second page, a GIF's second frame, a grey PNG of 16 bits, and white writing on a clear ground.

**Cause.** The node flattened pictures, and refused animations, only for llama.cpp. vLLM reads one frame, clips 16 bits at 255, and lays transparency on white.

**Fix.** One path serves both servers. The node chooses the ground and reduces the depth of what it can decode. It rejects several frames or pages, and transparency or a deep grey in a WebP, TIFF, HEIF or AVIF.

**Tests.** `model.TestVLLMGetsNoPhotoOfWhichItWouldMissAPart` and `TestAGreyOf16BitsKeepsItsShadesIn8`.

**Cost.** A PNG with a place for transparency is now decoded for vLLM too. A WebP or TIFF with such a place is refused even if it is opaque, since decoders for those would add to the code that is attested.
