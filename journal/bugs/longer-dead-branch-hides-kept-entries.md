# A longer dead branch hid the entries that five witnesses kept

**Found by** an independent test of the fixes to the log, by a model. It is what [dead-branch-holds-reclaim](dead-branch-holds-reclaim.md) left. Script: `longer-dead-branch-hides-kept-entries`.

**How it showed.** After a second loss of two disks the log stayed down, although a quorum kept all that was acknowledged.

**Cause.** A reclaim takes the longest continuation. It gave that up as dead, and the next try chose it again.

**Fix.** It then reclaims from only the witnesses that refused the dead branch.

**Test.** `log.TestALongerDeadBranchHidesNoEntryThatAQuorumKeeps`.
