# An old disk that had long been made good voided its shard

**Found by** the ledger's simulation, at seeds 700071466 and 900087271 with three replicas, and 1100094765 with five.

**How it showed.** A disk went back to a snapshot that only an absent spender could tell from the present. The replica copied its peers, as at every start, and lacked nothing. The spender returned after another disk was lost, and the shard voided.

**Cause.** A higher mark than the disk's can come from a run before the disk's last start or from one after it, and only the second means that something is missing. Run IDs are random, so the replica could not tell.
And it knew whom it had copied only after a refill, and only until that run ended.

**Fix.** Runs are numbered. A quorum of peers stores the number before the run votes, and ballots and sightings carry it. Each start stores the run and the mark of every undamaged peer that it copied.
A higher mark is no damage if the replica has copied a quorum since that run, and the spender knows of nothing that those peers had lost. This replaces the rule for a run that has refilled.

**Weighed and dropped.**

| Way | Why not |
|---|---|
| A leap of the mark at every start | Two old disks would pass for sound after one restart, and a lost run may have leapt too |
| Only the peers' marks, with no numbers | A spender that reaches just one replica would no longer show that its disk is old |
| The time in a run's ID | A clock would matter to safety |

**A wrong first try** counted a peer that had just refilled from the old disk itself. `sim.TestALateSpenderStillShowsOldDisks` then accepted a token twice.

**Tests.** `sim.TestSchedulesWithAnOldDiskThatIsFoundLate`. `sim.TestOldDisksAndAbsentSpenders` plays only such faults: before the fix 16 of 4,000 schedules failed with three replicas, and 3 of 4,000 with five.
Two more scripted schedules must still void. The oracle is unchanged. A commit is longer now, so the three seeds play other schedules.

**Costs, and what is left.** A ballot is 8 bytes longer, or 4 from a replacement. A commit with a state is 81 bytes longer, or 129 with five. They are written as a batch of a closed epoch, so `dd575e06` still opens the journal.
A spender of `dd575e06`, or a sighting of such a replica's run, has no number, and can still bring on the void. A spender that saw a peer in a run between the copied one and the present one could too. That was [narrowed later](peer-restart-voids-old-disk.md).

Outside the promise, where two old disks have been vouched for by spenders of two zones, a later spender shows that in fewer cases. It must have seen both disks further on, unless the other was found damaged.
And one restart hides it once either disk's mark has passed its lost one, where before it took the restarted replica's own.
