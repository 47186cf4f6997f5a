# The model saw a portrait photo sideways

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `sideways-photo`.

**How it showed.** A JPEG with orientation 6 gave exactly the sideways picture's log probability.

**Cause.** The phone keeps the tag, and llama.cpp does not read it.

**Fix.** The node turns JPEG and PNG with Go's decoders, three photos at a time at most, and rejects what it cannot turn. Doing it on the phone would cost its battery, and change the bytes that the built-in engine digests.

**Cost.** A decode and an encode for each such photo, with up to 16 bytes of memory a pixel, and one more generation of JPEG at quality 97. The node links `image/jpeg` and `image/png`.

**Test.** `model.TestLlamaSeesAPortraitUpright`, `model.TestEachOrientationIsTurnedUpright`.
