# Seats that were added during a trial joined it

**Found by** an independent test, by a model.

**How it showed.** Two seats of six were on trial, and the fleet grew by six. Eight of twelve then ran the trial's release, which became the fleet's.

**Cause.** A trial is ordered only by its exceptions, and a new seat joined any rollout that did not name it. So did a seat that had been added before the order and was approved after it.

**Fix.** The planner notes at the order whether a rollout is a trial, by the rule that signing has: it leaves at least half of its pool. Seats that are not in the roster then are kept in `Rollout.Joined`, and the log lists them among the exceptions, so that a restore keeps them out too. They are not put in the order's own terms, since a repeat of the command would then count as another order. A leader of v0.7 drops the note.

**Tests.** `plan.TestATrialKeepsToItsSeatsWhileThePoolGrows`, `plan.TestAnAddedSeatJoinsARolloutThatExceptsAFew`.
