# A restore beside two replicas that were cut off was refused for good

**Found by** an independent test of [an earlier fix](old-disk-after-restore.md), by a model, as a lead.

**How it showed.** Two replicas were alive and cut off during a restore. The restored log was then refused by the witnesses for good.

**Cause.** At the heal their leader can have a longer tree cosigned, and then give up its disk.

**Fix.** It now [reclaims](two-log-disks.md) those entries.

**Test.** `log.TestAnEntryThatIsCosignedAfterARestoreIsKept`, which plays the old leader's part by hand.

**What is left.** Among five, an old leader that stays paused until the restored log has been cosigned can still strand witnesses that the new leader's first entry has not reached.
`log.TestKnownIssueALeaderFromBeforeARestoreStrandsALateWitness` shows it. An untried fix: the restore logs an entry of its own, and has every witness cosign that.
