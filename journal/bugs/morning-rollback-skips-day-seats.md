# A rollback in a change of shift left most seats on the bad release

**Found by** an independent test, by a model. Script: `morning-rollback-skips-day-seats`.

**How it showed.** `release rollback` exited 0 with 8 of 12 well, drawn seats on the bad release.

**Cause.** In a change of shift only the smaller shift was planned. A second routine listed the other seats, and no rollout could touch them.

**Fix.** That routine is gone. The larger shift is planned as the pool, and a seat leaves only if each shift that has it can spare one. [The decision](../logged-orders.md) has the costs.

**Tests.** `plan.TestARollbackInAChangeOfShiftMovesTheSeatsOfBoth`, before and after the change, mornings and evenings.
