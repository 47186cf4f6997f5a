# A rollout that was done did not name every seat that it had left

**Found by** the planner's simulation.

**How it showed.** It did not name a dead seat, which an earlier order had given the release before a change of leader. Nor did it name a new seat, if its release was already the fleet's.

**Cause.** In a third case, at seed 3895, a new leader that had heard nobody took a seat's stored release for the one that it ran.

**Fix.** Both are listed as behind. A new leader waits for the word of each such seat.

**Test.** `plan.TestAnOrderToANewLeaderNamesASeatThatIgnoresItsRelease` and `plan.TestSimulation`.
