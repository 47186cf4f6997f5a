# A trial sent an absent seat back to an older release

**Found by** an independent test of the fixes to rollouts, by a model.

**How it showed.** A machine was off while the fleet moved from A to B. C was then tried on one other seat, with `--except`. The machine returned on A, for good.

**Cause.** A seat that a rollout leaves behind remembers its old release, in case the new one fails on it. The next rollout took it for a seat in mid-trial, and sent it back. It would have done so too if the seat had taken part and that rollout had halted.

**Fix.** An order for another release first makes such a seat forget the older one, if its own release is the fleet's or its rollout is done.

**Test.** `plan.TestASeatThatMissedARolloutNeverServesTheOldRelease`, and the fifth statement of `plan.TestSimulation`.

**Rejected.** Never sending back a seat that was absent would leave it on the unproven release of a rollout that was overtaken.

**Cost.** If the fleet's release then fails on that seat, it stays out until the next rollout.
