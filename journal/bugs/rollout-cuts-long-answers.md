# A rollout cut every answer that had over a minute to go

**Found by** two independent tests, by models: one of clients' records, and one of the node. Scripts: `rollout-cuts-long-answers`, `rollout-cuts-long-answer`.

**How it showed.** Answers of 900 words at ten a second ended as `interrupted` near word 600, on each seat that a plain rollout moved. The rollout reported success.

**Cause.** Three fixed limits. The node waited 30 s for its answers, and the platform killed it at 45 s. Without those, the controller would have blamed the new release after `controller.restart`.

**Fix.** The node waits for every unfinished answer. It needs no measure of progress of its own, since a stalled model, a phone that has gone and a phone that does not read each end an answer already.
The platform goes on polling a stopping node, counts its 45 s only while the node reports no open question, and says `finishing` in its heartbeats. The planner does not count that time.
One hour bounds it all, against an engine or a phone that never ends. A revoked release gets only the 45 s, so that its own word cannot hold up a rollback.

**Cost.** A rollout, and a platform's stop, take as long as the longest answer on each seat. The systemd unit's `TimeoutStopSec` is 62 minutes. Heartbeats have one more field, which older controllers ignore:
upgrade the log before the platforms. Answers are spared only once both the platform and the running release have the fix.

**Tests.** `node.TestAStoppingNodeFinishesALongAnswer`, `platform.TestAStoppingNodeLastsOnlyWhileItFinishesAnswers`, `plan.TestTheOldNodesLongAnswersDoNotCountAgainstARelease`, `e2e.TestAPlannedStopLetsALongAnswerGoOn`.

**The 30 s of a stop.** The manual had promised both that a server finishes its requests within 30 s of SIGTERM, and that a node which stops by plan finishes its answers. For a platform with an answer that has over 30 s to go, one must give.
The node cannot outlive its platform, which watches its measured files. A late stop costs time and a cut answer is lost, so the answers win. A platform with no such answer stops as soon as any server, and SIGKILL ends one at once.
