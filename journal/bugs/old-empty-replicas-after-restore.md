# An empty replica of `04e153e` never learnt the era

**Found by** an independent test of [an earlier fix](old-disk-after-restore.md), by a model, as a lead. Script: `old-empty-replicas-after-restore`.

**How it showed.** After a restore, empty replicas that still ran `04e153e` did not join.

**Cause.** Such a replica takes a term only from a peer that has accepted its run, and a restored peer accepted no run of an earlier era.

**Fix.** An empty disk is now heeded in any era.
That lets the era's term spread among old replicas, so one that shows the new term over an earlier era's log is ignored.

**Test.** `consensus.TestAnEmptyReplicaThatKnowsNoErasIsToldTheTerm`.
