# A broken release reached a whole pool at once

**Found by** an independent test, by a model. Script: `region-cut-skips-trial`.

**How it showed.** A rollout was ordered while a region's gateways were cut off for 30 s. All 8 seats restarted on a release that never loads.

**Cause.** Every seat seemed sick, and sick seats got the release with no bound once no sound seat could try it. The bound of three held only for one other kind of sickness.

**Fix.** One bound holds for every seat that restarts with no drain: three, and six more for each that answers on the release. A seat that is ready, and that only gateways miss, first waits two minutes. Seats whose node does not run at all are exempt, since no release can do worse there, and a mending release should reach them at once.

**Tests.** `plan.TestAPoolWhoseGatewaysAreDownKeepsItsTrial`, and the fourth statement of `TestPoolsAndShiftsUnderRandomOrders`.
