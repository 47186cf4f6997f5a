# `--keep-floor` counted the seats of another shift

**Found by** an independent test, by a model. Script: `keep-floor-counts-other-shift`.

**How it showed.** `seat retire --keep-floor` exited 0 and left 2 drawn seats under a floor of 3.

**Cause.** The seats of both shifts were counted against the smaller one's floor. No later shift was checked at all, so a retirement at noon could end a night.

**Fix.** An order's effect is taken for each shift that phones may use now, and for each one until the approval expires.

**Tests.** `plan.TestARetirementIsHeldToTheFloorOfEveryShift`, and the second statement of `TestPoolsAndShiftsUnderRandomOrders`.
