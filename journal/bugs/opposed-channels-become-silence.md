# A stereo note with opposed channels became silence

**Found by** an independent test, by a model.

**How it showed.** It arrived at 0.4% of its level. A note whose voice was on its second track arrived silent too.

**Cause.** The clients averaged the channels, and decoded only the first track.

**Fix.** A channel that works against the loudest is turned over before the mix. A file with several tracks of sound is rejected.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with `opposed.m4a` and `second-track.m4a`; `TestAMixCancelsNoChannelAndDropsNone` in `clients/convert`.
