# A seat that a finished rollout had yet to move was forgotten by the next

**Found by** an independent test of the fixes to rollouts, by a model. Script: `left-behind-then-excepted`.

**How it showed.** A platform is silent while the fleet moves from A to B, and the command says that its seat will move when it can. C is then tried on another seat. The first stays on A for good. The simulation showed it in 6 of 400 schedules.

**Cause.** A seat's only memory was its part in the latest rollout. A later one that excepted it, or that halted, wiped that.

**Fix.** The seat is owed the release until it runs it, or until an order or a failure speaks against that. While no rollout is under way, such seats drain and restart one at a time, and go back if the release fails there.

**Rejected.** Refusing to except such a seat: one silent platform would then bar every trial. Starting the old rollout again would replace the one that `status` and `release rollback` refer to. Changing the seat's release with no drain is what the monitor calls lending it.

**Tests.** The sixth statement of `plan.TestSimulation`, and `TestASeatThatWasLeftBehindMovesWhateverRolloutsFollow`.

**What is left.** A leader of an earlier release drops the debt.

**See also** [old-debt-moves-seat-back](old-debt-moves-seat-back.md), [done-rollout-names-no-dead-seat](done-rollout-names-no-dead-seat.md).
