# Seats that had left the roster chose a restored fleet's release

**Found by** an independent test of the operator's tools, by a model, from reading the code.

**How it showed.** In the planner's simulated world, a fleet that had replaced most of its machines was then restored to their old release.

**Cause.** Seats which had left the roster still counted, each for the last release that it ran.

**Fix.** Only the roster's seats count.

**Test.** `plan.TestSeatsThatLeftTheRosterHaveNoSayInARestoredFleetsRelease`.
