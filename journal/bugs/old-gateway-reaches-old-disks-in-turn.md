# A gateway of the last release reached two old ledger disks in turn

**Found by** an independent test, by a model. It is a remainder of [restart-hides-two-old-disks](restart-hides-two-old-disks.md).

**How it showed.** In mid-upgrade, one gateway of `dd575e06` alone saw replicas a and b accept 100 tokens. Both disks went back, and the shard started. The gateway reached a, b was restarted by plan, and the gateway reached b.
Both refilled, nothing was voided, and all 100 tokens were accepted again.

**Cause.** Such a spender shows no peer's mark, so a could not tell that b was old too, and refilled from it. b knew of that refill only in memory. After its restart it took itself for the only damaged disk.

**Fix.** A replica stores which peers it has seen damaged, until it refills or the shard voids. If a spender of `dd575e06` then finds its disk old, it voids. Other spenders show what the peer lost, and are judged as before.
The replica also stores its last run. A higher mark from that run was lost after the peer's refill, and voids nothing.
Both are in the replica's own place among its sources, which was written as zeros, so the journal's format is the same.

**Tests.** `sim.TestSchedulesWithASpenderOfTheLastReleaseThatReachesTwoOldDisksInTurn` accepted a token twice at seed 0. `sim.TestSchedulesWithAnOldDiskAfterAPeersRefill` must void nothing.
The simulation has two more weakened rules, and its oracles are unchanged.

The first draft of the test sent the tokens again at the moment that the spender reached b, and failed with the fix too. a and c vote until one of them has copied the voiding, as with any late spender that recalls only one replica. The test now waits for that.

**Costs.** The fix adds a needless void while a gateway or issuer is still of `dd575e06`. One disk is lost and refilled, and another goes back to a snapshot, in either order and however far apart.
The shard voids if that spender is the first to show the second disk to be old, by a mark from a run other than the last that the disk remembers. It may have restarted twice, or the snapshot may be from before a restart.
A needless void costs less than a token accepted twice. `sim.TestKnownIssueASpenderOfTheLastReleaseVoidsAfterAPeersRefill` shows it.

**What is left.** b must have heard from a while a was damaged. That was so before. b also had to keep running from the spender's coming until the voiding, [which is now fixed](restart-before-voiding-forgets-a-refill.md).
