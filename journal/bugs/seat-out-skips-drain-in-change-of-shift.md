# `seat out` skipped the drain and the floor in a change of shift

**Found by** an independent test, by a model. Script: `seat-out-skips-drain-in-change-of-shift`.

**How it showed.** A day seat left in 0.1 s, with a drain of 15 s. Taking six left 6 under a floor of 8.

**Cause.** As in [the rollback's case](morning-rollback-skips-day-seats.md), those seats were outside the plan, and only the night's floor was checked.

**Fix.** The same. `seat out` also refuses to break the next shift's floor, and with `--keep-floor` any later one's.

**Tests.** `plan.TestSeatsAreHeldOutInAChangeOfShiftAsAtNoon`.
