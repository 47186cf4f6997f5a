# Each further order gave three more seats an unproven release

**Found by** an independent test, by a model.

**How it showed.** With a pool's gateways down, three orders in turn for two new releases restarted the pool's seats three at a time.

**Cause.** A new rollout forgot which seats an earlier one had put on trial, and took three others.

**Fix.** A seat that has yet to prove an earlier order's release keeps its way back and its place in the trial. The new order tries its release there.

**Tests.** `TestAPoolWhoseGatewaysAreDownKeepsItsTrial`.
