# A damaged state lost the checkpoints that were ahead

**Found by** an independent test of [an earlier fix](monitor-passes-over-checkpoints.md), by a model, as a lead.

**How it showed.** A damaged `monitor.json` lost the checkpoints that were ahead, and one that was handed in before the log had been read again was not stored at all.

**Cause.** Only that file held them.

**Fix.** They are also kept in the file `ahead`, where each proves itself.

**Test.** `monitor.TestADamagedStateKeepsTheCheckpointsThatWereAhead`.
