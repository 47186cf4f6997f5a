# A replica that missed an old restore, and ran its old program once, exits at every start

**Found by** an independent test of the operator's tools, by a model. **Still open, and no fix was built.** `e2e/known/testdata/old-disk-after-old-restore-and-upgrade` shows it. Script: `old-disk-after-old-restore-and-upgrade`.

**How it showed.** Nothing was lost. Also once upgraded, the replica exited with "this replica's tree is not the one that the witnesses cosigned: empty its data folder", which cures it.

**Cause, by reading.** A restore of `04e153e` opens no era. The old program's log matches the leader's by term and index, so it takes entries of era 1 on top, and then no longer looks [outlived](old-disk-after-restore.md).

**What was weighed.** The replica could empty itself when its tree differs from a cosigned checkpoint. But one bad command in every replica's file would then empty them all, where now they stop with their data.
