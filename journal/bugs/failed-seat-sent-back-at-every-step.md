# A failed seat was sent back ten times a second

**Found by** a model's reading of the first fix of [seats-left-on-the-old-release](seats-left-on-the-old-release.md).

**How it showed.** Once a halted rollout's release was revoked, a failed seat that stayed down was sent back again at every step, which wrote the state ten times a second.

**Fix.** The state is no longer written for such a seat at each step.

**Test.** `plan.TestSimulation` checks for such writes.
