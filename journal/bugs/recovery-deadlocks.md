# The rollout that should end an outage never started

**Found by** an independent test of the log and the controller, by a model. Scripts: `recovery-rollout-deadlocks`, `rollback-deadlocks`.

**How it showed.** With the fleet down and one seat still on a revoked release, a sound release left 0 of 10 seats live for good. With 5 of 10 seats failing on B, a rollback moved none.

**Cause.** Sick seats waited until a sound one had proved the release. But no sound seat may drain at the floor, and under it none is admitted until the floor can be filled.

**Fix.** Sick seats wait only while a sound seat is trying the release, or can be spared to. Otherwise they get it at once. Seats whose old release fails after the order no longer pause the rollout as lost: that was a third way to the same deadlock.

**Test.** `plan.TestASoundReleaseEndsAnOutageWhateverASeatStillRuns`, `TestARollbackMendsAFleetAtOrUnderItsFloor`.

**Rejected.** Letting three sick seats try first. Under the floor they cannot be admitted, so they prove little, and three broken machines would hold up the rest.

**Cost.** At the floor, an unproven release reaches all the sick seats together. They served nobody.
