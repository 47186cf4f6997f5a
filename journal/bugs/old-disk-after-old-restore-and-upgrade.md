# A replica that missed an old restore, and ran its old program once, exited at every start

**Found by** an independent test of the operator's tools, by a model. Its script is `old-disk-after-old-restore-and-upgrade`. Script: `old-disk-after-old-restore-and-upgrade`.

**How it showed.** Nothing was lost. Also once upgraded, the replica exited with "this replica's tree is not the one that the witnesses cosigned: empty its data folder", which cures it.

**Cause, by reading.** A restore of `04e153e` opens no era. The old program's log matches the leader's by term and index, so it takes entries of era 1 on top, and then no longer looks [outlived](old-disk-after-restore.md).

**Fix.** A replica whose tree differs from a committed checkpoint gives up its disk, as it does when a leader contradicts it. That was first rejected, since one bad command would then empty every replica.
So it first asks its peers, and goes on only if a majority of the replicas serve that checkpoint or a later one. They have then got past the command. Otherwise it stops with its data, as before.

**Tests.** `log.TestAReplicaWithAnotherTreeRefills`, and `log.TestReplicasThatAllHaveAnotherTreeKeepTheirDisks` for the guard.
