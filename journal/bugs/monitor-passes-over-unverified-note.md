# The monitor passed over a note that it could not verify

**Found by** an independent test of [an earlier fix](monitor-passes-over-checkpoints.md), by a model, as a lead.

**How it showed.** A note that could not be verified was passed over if another piece was `ahead`. It may be the fork, under a key that the monitor has yet to read of.

**Cause.** `ahead` outranked that error among the verdicts on a folder.

**Fix.** Only a proven fork now outranks that error.

**Test.** `monitor.TestANoteThatCannotBeVerifiedIsNotPassedOver`.
