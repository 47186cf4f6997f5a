# A reclaim that failed once stalled the log until its leader restarted

**Found by** an independent test of the fixes to the log, by a model. Script: `failed-reclaim-stalls-leader`.

**How it showed.** Two witnesses held a lost entry, and three others had slow disks for 25 s. After `47feef7` that no longer split the witnesses, but no order passed until the leader was restarted.

**Cause.** The reclaim had one try, as in [failed-reclaim-splits-witnesses](failed-reclaim-splits-witnesses.md).

**Fix.** The same: the leader offers the tree until a quorum cosigns. The script then passed, in one run.

**Test.** `log.TestAReclaimThatFailsIsTriedAgain`.
