# Of two joined MP3 files the model heard only the first

**Found by** an independent test of the clients, by a model. Script: `t2-joined-mp3-loses-its-sound`.

**How it showed.** Recordings of 5 s and 120 s, end to end, came to 1,546 tokens on llama.cpp, as the first alone does. One file of 125 s comes to 3,796. Two files of different sample rates also came to too few. The status was 200.

**Cause.** An encoder's first frame counts its file's frames, and the decoder stops there. The phone kept that count. The decoder also reads all frames in the first one's format.

**Fix.** The phone writes the true count, and refuses a file whose frames differ in version, layer, sample rate or channels.
Dropping the counting frame was the other option. It was not taken, since some decoders then guess a length from the first frame's bit rate.

**Tests.** `photo.TestTheCountOfAJoinedMP3CoversAllItsFrames`. `photo.TestAnMP3KeepsAllItsFramesAndNothingElse` had demanded that mixed files pass. It now demands their refusal, and has four times the seeds.
