# An order that moved no seat sent the next rollback two releases back

**Found by** the planner's simulation, and by an independent test of [the fix that caused it](overtaken-retreat-keeps-bad-release.md), by a model. Script: `mistaken-order-moves-the-way-back`.

**How it showed.** The fleet ran A, B and C. `release rollout A` was overtaken after 2 s by D, and a rollback then went to A.

**Cause.** Seats that only waited for A counted as having gone back to it.

**Fix.** Most seats must serve it, and have proved it.

**Test.** A case of `plan.TestARollbackPassesOverWithdrawnReleases`, and seed 368 of `TestSimulation`.
