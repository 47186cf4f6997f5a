# A finished rollout left seats on the old release

**Found by** an independent test of the log and the controller, by a model.

**How it showed.** A seat that was added during a rollout served the old release for good. So did one whose platform was paused throughout, which was said to have "gone back".

**Cause.** A new seat had no part in the rollout. A rollout that ended forgot the seats that it had not moved, and marked those that served as failed.

**Fix.** A new seat joins the queue. A rollout that is done keeps the seats that it could not move, names them, and runs again when one can take its turn. That needed no second way to move a seat: the drain, the budget and the trial are the rollout's own.

**Test.** `plan.TestASeatThatIsAddedJoinsTheRollout`, `TestASeatWhosePlatformIsSilentMovesWhenItReturns`. `TestARolloutThatLeftSeatsBehindStoresNothingMore` shows that the wait costs no writes.

**Cost.** A rollout's phase can go from `done` back to `running`.

**A fault in the first fix.** Once a halted rollout's release was revoked, a failed seat that stayed down was sent back again at every step, which wrote the state ten times a second.
Reading found it, and the simulation has checked for such writes since.
