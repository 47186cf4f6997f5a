# A replica could never finish copying a peer whose disk was slow now and then

**Found by** reading, in an independent test, by a model.

**How it showed.** In simulation, a replica on an empty disk did not vote within a minute, while its peer's disk changed between slow and sound.

**Cause.** The peer served from its journal or from memory as its disk stood at each request. Neither knows the other's positions, so each change began the copy again.

**Fix.** A copy that has begun from memory ends from memory.

**Test.** The schedule `wavering-disk` of `ledger/sim`.
