# An MP3 inside a WAV is rejected for a false reason

**Found by** an independent test, by a model.

**How it showed.** Two seconds that ffmpeg saved as a WAV with the MP3 codec were `rejected` with "a recording must last at least 0.05 s". llama.cpp alone takes the file.

**Cause.** The node works out a WAV's length from its size, as if it held plain or ADPCM samples. A block of MP3 holds hundreds of samples, so the least length comes out hundreds of times too short.

**Fix.** The phone [unwraps and cleans the MP3](../cleaning-inside.md).

**Test.** `model.TestAnMP3InsideAWAVIsMeasuredByItsFrames`.
