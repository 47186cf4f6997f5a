# The archive's entries waited for a binary

**Found by** an independent test of [an earlier fix](archive-that-does-not-restore.md), by a model.

**How it showed.** With one replica behind 4 Mbit/s, a binary came from it, every follower waited, and an acknowledged revocation was still missing after 10 s.

**Cause.** Each follower took entries and then binaries, under one lock for all.

**Fix.** Entries have a loop of their own.

**Test.** `TestNoEntryWaitsForABinary`.
