# A seat that a finished rollout had yet to move was forgotten by the next

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** A platform is silent while the fleet moves from A to B, and the command says that its seat will move when it can. C is then tried on another seat. The first stays on A for good. The simulation showed it in 6 of 400 schedules.

**Cause.** A seat's only memory was its part in the latest rollout. A later one that excepted it, or that halted, wiped that.

**Fix.** The seat is owed the release until it runs it, or until an order or a failure speaks against that. While no rollout is under way, such seats drain and restart one at a time, and go back if the release fails there.

**Rejected.** Refusing to except such a seat: one silent platform would then bar every trial. Starting the old rollout again would replace the one that `status` and `release rollback` refer to. Changing the seat's release with no drain is what the monitor calls lending it.

**Tests.** The sixth statement of `plan.TestSimulation`, and `TestASeatThatWasLeftBehindMovesWhateverRolloutsFollow`.

**Also.** The longer simulation found a rollout that was done and did not name a dead seat, which an earlier order had given the release before a change of leader. Nor did it name a new seat, if its release was already the fleet's. Both are now listed as behind.
Seed 3895 showed a third: a new leader that had heard nobody took a seat's stored release for the one that it ran. It now waits for the word of each such seat (`TestAnOrderToANewLeaderNamesASeatThatIgnoresItsRelease`).

**A regression.** An independent test of this fix, by a model, found that the debt outlived a later rollout. A seat that was owed B, was off while the fleet moved to C, and was excepted from a trial came back on B.
Only a seat that still waited had its debt replaced. Now one that a finished rollout has given its release does too, and one that has come up on a later release owes nothing (`TestALaterRolloutTakesThePlaceOfADebt`).

**What is left.** A leader of an earlier release drops the debt.
