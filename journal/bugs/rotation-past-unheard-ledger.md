# The token key rotated to one that no shard could be given

**Found by** an independent test, by a model.

**How it showed.** With a firewall between the ledger and the log, 3 of 3 new phones failed after the daily rotation, and `status` exited 0. In a region that was cut from the others, 0 of 3 phones were answered after it, and 0 of 3 that allowed a sound region.

**Cause.** A shard gets an epoch only while the leader hears it vote, and the schedule never asked.

**Fix.** A rotation waits while a shard of the next map is not heard, for up to a day past the key's usual end, and without end if no shard could take the key. `status` and `TokenRotationHeld` say so. See [the design](../where-a-token-can-be-spent.md).

**Test.** `keystories.TestARotationWaitsForALedgerThatTheLogCannotHear`, `keystories.TestACutOffRegionHoldsUpARotation…`, `controller.TestAKeyThatNoShardCouldTake…` and `controller.TestARegionThatIsNotHeardHoldsUpOneRotationForADay`.
