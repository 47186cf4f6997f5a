# A peer's restarts let a disk that had been made good void its shard

**Found by** a model, which [left it](old-disk-found-late-voids.md) as a known issue with no test. **It is fixed while the replica runs.**

**How it showed.** Replica 0 went back to a snapshot, and made that good at its start. The one spender that could tell then reached only replica 1, between two restarts of that one. It reached replica 0 after replica 1 had lost its disk, and the shard voided.

**Cause.** The spender's mark of replica 1 was higher than the one that replica 0 had copied, and was from a run that it no longer knew. It took that run for an earlier one, whose spends were lost.

**Fix.** A voting replica remembers its peers' runs as they end. Each is the copied one or later, so its mark shows no loss.

**Weighed and dropped.** Comparing the runs' numbers would outlast a restart. But if all three disks go back, the lost runs have the higher numbers, and a late spender would no longer show that.

**Test.** `sim.TestSchedulesWithASpenderThatSawAPeerInARunThatHasEnded` failed at seed 2.

**Costs, and what is left.** At most 8 KiB of memory. A replica that restarts just as its peer loses its disk [has forgotten those runs](../lost-data-that-stays.md).
