# A step of the clock dropped a prepared draw for free

**Found by** the project's own list of known limits. Script: `known-J25-clock-jump-drops-draw`.

**How it showed.** A step of the wall clock by 21 s dropped a draw that the servers had seen.

**Cause.** Expiry went by the wall clock alone.

**Fix.** The process that made a draw drops it only when the monotonic clock agrees. Draws that never expire would have been simpler, but would show servers the next seat hours ahead.

**Test.** `TestAStepOfTheClockDropsNoPreparedDraw`.

**Cost.** A phone's sleep looks like a step of its clock,
so a draw outlasts it, and costs a redraw if its seat has gone meanwhile: `TestSuspension` was changed to expect that. Another process still goes by the wall clock.
