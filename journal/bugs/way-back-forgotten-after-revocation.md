# The planner forgot a revoked way back

**Found by** a long run of the simulation.

**How it showed.** Seed 81000787 of the planner's simulation failed. A rollback was refused either way, but for the wrong reason.

**Cause.** A way back that an early release stored is kept only if every seat came from it. Excepted seats that a revocation moved do not say where they came from.

**Fix.** Such seats no longer count against a way back that is revoked. The check stays for rollouts of early releases, which logged no orders.

**Tests.** That seed of `plan.TestSimulation`.
