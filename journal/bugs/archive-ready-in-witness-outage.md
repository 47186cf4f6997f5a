# In an outage of witnesses the archive said that it had caught up

**Found by** an independent test of the operator's tools, by a model. Script: `archive-ready-in-witness-outage`.

**How it showed.** With three witnesses down, the replicas held 6 entries and the archive 5. It said `ready`, `--once` exited 0, and a later `log restore` refused.

**Cause.** The archive copies only what is published, and took that for all.

**Fix.** An archive also counts as behind while a replica holds entries that wait for witnesses. And a restore [takes entries from the witnesses](two-log-disks.md).

**Test.** `log.TestAReplicaWithUncosignedEntriesIsNoProofOfAWholeArchive`.
