# With exactly the floor's seats in service, `release rollout` waited for good

**Found by** an independent test of the fixes to rollouts, by a model. Script: `left-behind-then-excepted`.

**How it showed.** A rollout is refused at its start if no seat can be spared. It gets there all the same if seats are held out later, or if it was let in to mend sick ones. It then said that too few seats were well, as if they would recover. The simulation showed it in 3 of 400 schedules, once it no longer took that for a true reason.

**Cause.** No seat can drain without taking the fleet under its floor, and only the operator can change that.

**Fix.** The rollout says so, and the command exits 1 with what to do. The order stands, and goes on when a seat is in service.

**Rejected.** Halting would undo a rollout for a short `seat out`. Calling it done would exit 0 with most seats unmoved.

**Tests.** The second statement of `plan.TestSimulation`, and `TestARolloutSaysWhenOnlyTheOperatorCanMakeRoom`.

**See also** [last-seat-out-fails-rollout](last-seat-out-fails-rollout.md), [crashing-nodes-count-as-well](crashing-nodes-count-as-well.md).
