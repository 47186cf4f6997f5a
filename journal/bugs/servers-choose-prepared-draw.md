# Servers could choose which prepared draw was used

**Found by** an independent test of the phone's guards, by a model. The step of the clock was a known limit.

**How it showed.** An issuer held a `Refill` until the gateway had seen the prepared seat, and answered only if it liked that. The first draw was used in 14 of 14 cases where they liked it, and 0 of 22 where they did not.
A step of the wall clock by 21 s also dropped a draw that the servers had seen.

**Cause.** A call pinned the held draw at its start and its end, and a draw that was made in between could expire. Expiry went by the wall clock alone.

**Fix.** The state lists the calls that are waiting for servers, and a draw that is made during one is pinned from the start. That covers another process's question that has no seat yet, which had the same fault.
The process that made a draw drops it only when the monotonic clock agrees. Draws that never expire would have been simpler, but would show servers the next seat hours ahead.

**Tests.** `TestServersCannotOutwaitADrawThatIsPreparedWhileTheyHoldACall` and `TestAStepOfTheClockDropsNoPreparedDraw`.

**Costs.** A question that must wait for a view before its draw saves the state once more, and `Refresh` and `Refill` twice. A phone's sleep looks like a step of its clock,
so a draw outlasts it, and costs a redraw if its seat has gone meanwhile: `TestSuspension` was changed to expect that. Another process still goes by the wall clock.
