# A ledger replica with a bad sector never started again

**Found by** an independent test, by a model.

**How it showed.** One segment's read gave EIO at a start, and the replica exited each time. Noise in the same file was refilled from the peers.

**Cause.** Any failed read was fatal.

**Fix.** EIO is damage, like a bad frame. Other failures, such as a wrong owner, still stop the start and leave the journal alone.

**Test.** `journal.TestABadSectorIsDamageAndAWrongOwnerIsNot`.
