# A disk from before a restore erased the log

**Found by** an independent test of the operator's tools, by a model. Scripts: `old-disk-after-restore-loses-entries`, `replica-off-during-restore-loses-entries`, `old-disk-after-restore-undoes-revocation`.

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

**Costs.** One election during the upgrade. A restore takes a second longer, so that its time is later than any earlier cosignature. A replica that was off for the whole upgrade copies the log's snapshot again.

**What is left.** A log that `04e153e` restored is protected only once an upgraded replica has joined it and the election has ended.

**See also** [unmarked-disk-joins-beside-empty-peer](unmarked-disk-joins-beside-empty-peer.md), [restore-beside-cut-off-replicas](restore-beside-cut-off-replicas.md), [old-empty-replicas-after-restore](old-empty-replicas-after-restore.md), [old-disk-stops-replica-of-five](old-disk-stops-replica-of-five.md), [old-disk-stops-log-of-three](old-disk-stops-log-of-three.md).
