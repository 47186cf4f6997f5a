# A rollout took the bad release for its way back

**Found by** the planner's simulation, at seed 11703. Three of the schedules 10,001 to 15,000 failed.

**How it showed.** The next rollout took the bad release for its way back.

**Cause.** A leader of an earlier release dropped a rollback's terms, and the order was repeated as a rollout.

**Fix.** A rollout that overtakes one of unknown origin has none either.

**Test.** `plan.TestSimulation` always plays the seed.
