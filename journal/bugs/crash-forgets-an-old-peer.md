# A ledger replica that crashed before it had voided forgot that its peer was old too

**Found by** an independent test, by a model, on real processes. It is the twin of [a fault fixed just before](restart-before-voiding-forgets-a-refill.md).

**How it showed.** Two disks of three went back. The one spender that knew reached a, which was killed before it had voided, and the spender's link failed again.
a refilled from b, and later restarted once more. Nothing was voided, and 100 of 100 tokens were accepted twice. In the simulation one of five likewise refilled from a peer that it had known to be old.

**Cause.** a stored that its disk was damaged. What the spender had seen of the peers, and which of them that showed to be old, were only in memory.

**Fix.** Both moved into the stored state, as `Accusation`, in the same commit as the damage. They are set and cleared at the same moments as before.
They follow the state as a second batch of a closed epoch, which `dd575e06` skips. So a downgrade while the void is pending drops it.

**Why not one bit.** Setting the twin's bit for an old peer would void a shard of five for two old disks. It would also miss a replica that is shown while it starts, and crashes before it has asked its peers: only the sightings can judge them then.
The sightings alone do not do either, since the peer's mark may have passed its lost one by the next start.

**Cost,** by reading. A crash no longer drops a needless void that was under way, nor ends the wait of one of five for three peers that the spender has not shown to be old.
The accusation has no age. A replica that stays down with it until the lost epoch has closed, or whose disk goes back to a snapshot from those moments, voids the current epoch once, unless the shard has voided since.
`sim.TestKnownIssueAReplicaThatWentDownBeforeItVoidedVoidsALaterEpoch` shows the first.

**Test.** `sim.TestSchedulesWithAnOldDiskThatCrashesBeforeItVoids` and `sim.TestSchedulesOfFiveWithAnOldDiskThatCrashesBeforeItRefills` accepted a token twice at every seed.
The first also checks that later restarts void no second epoch. The simulation has two more weakened rules, one for each half, and the journal one more sample.
