# An old topology removed serving platforms

**Found by** an independent test of the operator's tools, by a model. Script: `old-topology-removes-live-seats`.

**How it showed.** `certificates renew` with last month's topology exited 0, and registered three serving platforms as removed.

**Cause.** The check of seats asked whether the folder had each serving seat, and never whether the topology did.

**Fix.** The operator's steps refuse a topology that lacks an approved or serving seat which is not retired. A renewal refuses to remove any machine.

**Test.** `provision.TestAPlatformLeavesOnlyOnceItsSeatsAreRetired`. `TestARenewalKeepsEachKeyAndLeavesOutARemovedMachine` removed a gateway by a renewal, and now expects that refusal and provisions first.

**The fix's first form** guarded only the party's own register, so the operator's renewal still shut out a relay that its topology lacked. A second independent test, by a model, showed that (`renewal-shuts-out-a-relay`). The refusal is now where a removal is made: `TestARenewalRemovesNoMachineOfEitherParty`.
