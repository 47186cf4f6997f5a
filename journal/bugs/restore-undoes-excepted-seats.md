# A restore undid the first half of a rollback in halves

**Found by** an independent test, by a model.

**How it showed.** `release rollback --except 3-5` finished, and the log was restored during `release rollback --except 0-2`. Seats 0 to 2 then returned to the bad release, with no order.

**Cause.** A seat that one order has moved stays marked as moved under a second order for the same release, even if that leaves it out. Its former release was so logged as its own, and recovery, which skips seats that are left out, took that for a debt.

**Fix.** A seat that is left out is logged with the release that it has.

**Test.** `plan.TestARestoreLeavesTheFirstHalfOfARolloutInHalves`. The simulation of pools compares such seats at each restore.
