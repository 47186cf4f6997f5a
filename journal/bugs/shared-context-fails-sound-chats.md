# Without `--parallel`, sound chats failed each other

**Found by** an independent test, by a model. Script: `shared-context-fails-sound-chats`.

**How it showed.** 11 of 12 chats failed, though each fitted the context. None does now.

**Cause.** llama.cpp's default is four slots that share one context, and it fails all their answers when that is full.

**Fix.** The platform gives such a server `--parallel 1`, so each question has the whole context, and the rest wait. Requiring the option would have left development fleets broken, and four contexts would take four times the memory.

**Cost.** Such a release answers one question at a time, from when its platform is upgraded.

**Test.** `launch.TestLlamasSlotsNeverShareAContext`.
