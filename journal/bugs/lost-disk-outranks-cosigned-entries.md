# A lost disk that turned up outranked cosigned entries

**Found by** a model, while it fixed [the same after a reclaim](old-disk-after-reclaim.md).

**How it showed.** Two replicas go through many elections, and then back to backups. No signed entry is lost, so nobody notices, and the log grows from 3 entries to 6. One of the newer disks then turns up.
It won the election by its term, and the sound replicas gave up 3 acknowledged entries. Unless a witness kept them, the log stopped. If that disk had an unsigned tail of 3 entries, the log signed a fork.

The reverse was a loss too. Two disks with the only copies of some entries were lost, and one came back. Its peers had skipped terms by then, so it erased itself.

**Cause.** Raft orders logs by their terms, which means nothing between branches that a majority's disks have forgotten.

**Fix.** Each report names the newest cosigned tree on its disk. In Raft every log that is as current as the reporter's holds that tree, since its entries were committed before the checkpoint was proposed.
So a replica that is as current, and lacks it, has proof that it is on a dead branch. It starts again empty (`Core.outranksWhatItLacks`). It hears a quorum before it joins Raft, and one of those has every acknowledged checkpoint.
Its peers' floors need no rule of their own: they keep each peer's lowest report, which is then that of the empty disk.

**Weighed and dropped.** Comparing sizes alone misses the disk with a tail. Comparing the checkpoints' times empties sound disks, since a checkpoint may be proposed and never committed.

**Tests.** `log.TestALostDiskOutranksNoEntriesThatNoWitnessKeeps` and `TestALostDiskWithTheOnlyCopyBringsItsEntriesBack`. The simulation's commands now carry a cosigned tree, and it checks that the rule never fires while one disk is damaged at a time. That check passes over an era that a restore has left behind, which may have lost most of its disks. The seed that needed this was not kept.
It does not play the fault itself, since its oracle tells the branches apart by their terms.

**Costs, and what is left.** 40 bytes in each hello, which earlier releases pass over. A replica of `dd575e06` neither sends nor heeds them. Changes of the controller's private state since the last cosigned entry are not covered.
