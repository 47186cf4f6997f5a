# Tags after an unfinished WAV's samples went along as sound

**Found by** an independent test of [an earlier fix](unfinished-wav.md), by a model.

**How it showed.** Tags after samples of size 0 went along as sound, as they did after a size that claims too much, which GStreamer writes to a pipe.

**Cause.** All the rest of the file was taken for samples.

**Fix.** Chunks and tags that run exactly to the file's end are cut off.

**Test.** `photo.TestAWAVKeepsAllItsSoundOrIsRefused`.
