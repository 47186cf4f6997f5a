# A disk from before a restore erased the log

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `log restore`, one replica started on a disk from before it: a backup, or among five just a machine that had been off. It was elected, and
all replicas went back from 16 entries to 11. With a younger log, the sound replicas applied its entries on top of their own, and a revoked release answered 30 questions of 30.

**Cause.** A restore started Raft again at term 2. Any earlier disk then looked more current, or, worse, had the same term at the same index, which Raft takes for proof of the same history.

**Fix.** The upper half of a term is an era (`consensus/era.go`). A restore opens the era that is the witnesses' time, and a replica that hears a later era starts a new run on an empty disk.
Terms are already stored and already travel in every Hello, so no format changed, and replicas of `04e153e` work beside new ones.

Logs that `04e153e` restored carry no mark, and after a compaction nothing says that they were restored at all. So every log moves from era 0 to era 1 by an ordinary election when its first new replica joins.
From then on a disk that ends in era 0 is discarded at a start, if a quorum of peers end later. Those peers are a majority and hold everything, so discarding a disk that was merely behind loses nothing.

**Designs that were dropped before they were written.**

- *Only a high term at the restore.* The old disk then loses elections, but its commit index is above the restored log's, so it answers appends with a false match. Raising the index too mends that, but cannot be done for a log that is already running.
- *An incarnation in the replicated state.* An old replica stops at a command that it does not know, so the log could not be upgraded one replica at a time.
- *New logs begin in era 1.* `log create`, run by mistake on one replica of an older log, would then have outranked the real log.
- *The later era always wins.* That is a new way to lose entries: restore one replica, never start it, let the log go on, and start it next week. So a disk that holds a checkpoint cosigned after the restore is never given up, and `log restore` refuses while a replica hears a leader.

**Tests.** The simulation has two more plots: repeated restores, with machines that keep their disks or never stop, and disks from before an unmarked restore. With either rule taken away it fails within 32 schedules.
`log.TestADiskFromBeforeARestoreCountsAsEmpty`, `TestADiskFromBeforeAnUnmarkedRestoreCountsAsEmpty`, `TestARestoreThatTheLogHasOutrunErasesNothing` and `TestALogThatRunsIsNotRestored` use real replicas.
The first version of the first one passed without the fix: it left two replicas their disks, so the old log simply went on. It now empties all three first.

**The first fix had a hole.** An independent test of it, by a model, started such a disk among five while another replica was refilling. Only two reports ended in era 1, so it joined, and a revocation was acknowledged on two sound disks.
An empty peer now counts toward the quorum (`consensus.TestAnUnmarkedDiskIsDiscardedBesideAnEmptyPeer`). The simulation missed it because it damages one disk at a time.

**Costs.** One election during the upgrade. A restore takes a second longer, so that its time is later than any earlier cosignature. A replica that was off for the whole upgrade copies the log's snapshot again.

**What is left.** A log that `04e153e` restored is protected only once an upgraded replica has joined it and the election has ended.

## Three more cases

Independent tests of the fix, by a model, left two leads and one find.

**A restore beside two replicas that are alive and cut off.** At the heal their leader can have a longer tree cosigned, and then give up its disk. The restored log was then refused by the witnesses for good. It now [reclaims](two-log-disks.md) those entries:
`log.TestAnEntryThatIsCosignedAfterARestoreIsKept`, which plays the old leader's part by hand. Among five, an old leader that stays paused until the restored log has been cosigned can still strand witnesses that the new leader's first entry has not reached.

**An empty replica of `04e153e` never learnt the era.** It takes a term only from a peer that has accepted its run, and a restored peer accepted no run of an earlier era. An empty disk is now heeded in any era.
That lets the era's term spread among old replicas, so one that shows the new term over an earlier era's log is ignored. `consensus.TestAnEmptyReplicaThatKnowsNoErasIsToldTheTerm`.

**A disk of three could not return among five** (`old-disk-stops-replica-of-five`), since its file has another version. It now counts as empty, and is left untouched until a leader fills it, so that five configs without a restore destroy nothing. `log.TestADiskOfThreeCountsAsEmptyAmongFive`.
That fix missed its mirror image, which an independent test of the operator's tools, by a model, found (`old-disk-stops-log-of-three`): after a restore from five replicas into three, a returning disk exited at every start, and the others waited for it.
A file of either size now counts as empty in the other. `log.TestADiskOfFiveCountsAsEmptyAmongThree`.
