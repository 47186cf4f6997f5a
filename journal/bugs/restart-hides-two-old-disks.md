# One ordinary restart hid two old ledger disks

**Found by** an independent test, by a model. `dd575e06` has it too.

**How it showed.** One gateway alone saw two replicas accept 100 tokens. It stopped, both disks went back to snapshots, and the shard started. One of the two replicas was then restarted by plan.
The gateway returned with its higher marks, nothing was voided, and all 100 tokens were accepted again.

**Cause.** A run that had started alone ignored every spender's mark, since it had copied two voting peers. But one of those had gone back with it. That one took itself for the only damaged disk, and refilled.

**Fix.** A replica stores the number of its last run that started together with a peer. A later run that starts alone is recalled by a higher mark from before that run, unless its sources have made the loss good.
The number is in the replica's own place among its sources, which was written as zeros, so the journal's format is the same.

**Tried and dropped.** Letting the sources alone decide, for every run, also stopped the double accept. But two disks that went back in turn, each made good by a start alone, then voided the shard after a rolling restart: in 16 of 16 schedules, against none before.

**Tests.** `sim.TestSchedulesWithTwoOldDisksThatRestartAlone` accepted a token twice at seed 0. `sim.TestSchedulesWithDisksThatGoBackInTurn` must void nothing. The oracles are unchanged.

**Costs, and what is left.** Suppose that two disks go back in turn, only an absent spender saw either further on, and the whole shard then restarts. If that spender returns before the marks have passed the lost ones, the shard voids though it lacks nothing.
That was so before, but a later rolling restart prevented it, and no longer does. What the replicas store does not tell this from two disks that went back together, and a needless void costs less than a token accepted twice.
`sim.TestKnownIssueTwoDisksThatWentBackInTurnVoidAShardThatHasRestarted` shows it.

At first a restart still hid the old disks from a spender of `dd575e06`, which shows no run's number. Its higher mark is now always heeded: `sim.TestSchedulesWithTwoOldDisksThatRestartAloneAndASpenderOfTheLastRelease`.
That widens [such a spender's false void](../lost-data-that-stays.md) to replicas that have restarted alone.

A restart still hides three disks that went back together, since the lost runs may then have the higher numbers: `sim.TestKnownIssueARestartHidesThreeOldDisks`. To go by the sources alone is the attempt above, which failed.
