# A rollout waited ten minutes a seat for answers that nobody read

**Found by** an independent test, by a model.

**How it showed.** Killed apps had left long named answers. The first seat drained for 140 s, and first answered after 601 s. Without names that took 30 s.

**Cause.** A named answer runs for ten minutes with no reader. The controller waited for a lull in such answers, and a stopping node for their end.

**Fix.** A named answer that has had no reader for 30 s, and is past its linger, is abandoned. The node reports how many are, the controller leaves those out of its wait, and a stopping node ends them.
The usual 8 s would have been too few for an app that starts again during a rollout.

**Tests.** `fleet.TestAStopWaitsForNoNamedAnswerThatNobodyReads` and `plan.TestASeatAwaitsNoLullInAnswersThatNobodyReads`.

**What is left.** In a rollout by halves, such an answer still keeps its server from being yielded until it ends. The seat serves meanwhile.
