# An earlier disk stops the log after a reclaim

**Found by** an independent test of the fixes to the log, by a model. Script: `old-disk-after-reclaim`.

**How it showed.** After entries had come back from the witnesses, one replica started on its earlier disk. It led for good while catching up, or said `ready` with 10 of 13 entries.

**Cause.** A reclaim goes on in Raft terms that the lost disks had used.

**Fix.** A reclaim is now a restore inside a running replica (`Core.Refound`): one snapshot, in a new era, at a time that a quorum has vouched for. That also replaced the several commands that a long reclaim took.
Each replica has its own seconds in turn, since two leaders may reclaim before either hears of the other.

The same mistake lay in a loss with nothing to reclaim, as during an outage of the witnesses: the lost disks had used terms then too. An era would make sound followers discard their disks, and would shut out replicas of `04e153e`. Two small rules do instead (`consensus/loss.go`).
An empty replica that meets another skips 16,384 terms. And a replica whose leader contradicts what it has applied starts again empty, since Raft never looks behind its commit index.

**Tests.** `log.TestALostDiskThatTurnsUpAfterAReclaimCountsAsEmpty`. The simulation has two more plots, in which most disks are lost, with and without a reclaim, and turn up again. Each of the two rules is taken away, and missed within 48 schedules.
The first version of the plot missed the second rule in 5,024 schedules: survivors seldom lagged, and the fault ends as a storm of messages, which that test did not count.

**Costs.** After a reclaim the followers copy a snapshot again, and all three replicas must be up. One of `04e153e` must be emptied by hand. Two replicas that start empty cause an election.

**What was left.** A disk with a higher term could still outrank acknowledged entries. That was [fixed later](lost-disk-outranks-cosigned-entries.md).
