# A finished rollout left seats on the old release

**Found by** an independent test of the log and the controller, by a model. Script: `silent-platform-left-behind`.

**How it showed.** A seat whose platform was paused throughout a rollout served the old release for good, and was said to have "gone back".

**Cause.** A rollout that ended forgot the seats that it had not moved, and marked those that served as failed.

**Fix.** A rollout that is done keeps the seats that it could not move, names them, and runs again when one can take its turn. That needed no second way to move a seat: the drain, the budget and the trial are the rollout's own.

**Test.** `plan.TestASeatWhosePlatformIsSilentMovesWhenItReturns`. `TestARolloutThatLeftSeatsBehindStoresNothingMore` shows that the wait costs no writes.

**Cost.** A rollout's phase can go from `done` back to `running`.

**See also** [seat-added-in-rollout](seat-added-in-rollout.md), [failed-seat-sent-back-at-every-step](failed-seat-sent-back-at-every-step.md).
