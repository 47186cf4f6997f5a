# A restore beside two replicas that were cut off was refused for good

**Found by** an independent test of [an earlier fix](old-disk-after-restore.md), by a model, as a lead.

**How it showed.** Two replicas were alive and cut off during a restore. The restored log was then refused by the witnesses for good.

**Cause.** At the heal their leader can have a longer tree cosigned, and then give up its disk.

**Fix.** It now [reclaims](two-log-disks.md) those entries.

**Test.** `log.TestAnEntryThatIsCosignedAfterARestoreIsKept`, which plays the old leader's part by hand.

**What was left.** Among five, an old leader that stayed paused through the restore could [strand a witness](paused-leader-strands-witness.md).
