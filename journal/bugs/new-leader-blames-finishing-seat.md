# A new leader counted a seat that was finishing answers against a release

**Found by** the planner's simulation, at seed 14059. Three of the schedules 10,001 to 15,000 failed.

**How it showed.** A platform fell silent during an election, while its old node finished answers.

**Cause.** Only the last leader had heard that, so the new one counted the seat against a sound release.

**Fix.** The seat's stored state says so now.

**Test.** `plan.TestSimulation` always plays the seed.
