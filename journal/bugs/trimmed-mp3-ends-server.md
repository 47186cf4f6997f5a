# An MP3 whose tag trims all but one sample crashed llama.cpp

**Found by** an independent test, by a model.

**How it showed.** A file of 548 bytes, made on purpose, passed the check of a recording's length, ended the model server, and broke another phone's answer.

**Cause.** The node added up the frames. The decoder takes the length from the encoder's `Xing` or `Info` tag instead: its count of frames, less its delay and padding. Cleaning corrects the count only in the first frame, and only if the tag's unused flags are clear, so a count could be too high as well.

**Fix.** As for a WAV, the node works out the least and the most that an MP3 may last. Each frame's tag counts, since the decoder passes over frames that it cannot decode. The file is not changed.

**Cost.** An MP3 whose sound lasts under 0.05 s is now refused, as the manual said, even if its frames add up to more. So is a file that joins such a recording to others.

**Test.** `model.TestARecordingThatCouldEndLlamaIsRefused`.

**See also** [recordings-end-servers](recordings-end-servers.md).
