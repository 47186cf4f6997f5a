# A finished rollout left a seat behind, and a halted one wrote at every step

**Found by** the planner's simulation, at seeds 27011343 and 27013307.

**How it showed.** A seat that was owed a release kept its old one while the fleet was full. A halted rollout with a sick seat at the floor wrote its state twice a second.

**Cause.** A rollout may always take one seat whatever the load, and a seat that catches up could not. A sick seat's proof was restarted by storing the time at every step.

**Fix.** The load never holds back the first seat that catches up. A proof's clock is cleared once, and starts again when the seat is well.

**Tests.** Both seeds are in `plan.TestSimulation`.
