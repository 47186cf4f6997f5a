# A small pool could not take a seat from another

**Found by** an independent test, by a model. Script: `moved-seats-never-approved`.

**How it showed.** Moving one seat from a pool of 12 to one of 6, by the manual's steps, was always refused.

**Cause.** A larger roster must meet its floor with a zone lost, and only seats on the taker's release counted. A seat in another pool's roster cannot run that release before the approval.

**Fix.** A seat that answers in the giving pool counts toward the loss of a zone. The plain floor must still be met without it, since it has to restart. For a larger move, seats leave one roster and are then added to the other pool.

**Tests.** `controller.TestSeatsThatMoveFromAnotherPoolCountOnlyTowardTheLossOfAZone`.
