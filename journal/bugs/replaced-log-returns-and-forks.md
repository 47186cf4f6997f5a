# Replaced log machines came back together, and forked the log

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The log was restored on new machines, and the old ones then got their power back. They elected a leader, reclaimed the new log's entries and added their own. All 7 witnesses were offered a fork, and 6 of 6 phones failed, while the real replicas said ready.

**Cause.** Witnesses know only the log's key, and the old replicas knew only one another, so a successor's entries looked lost. And a leader compared itself with the witnesses only as its term began.

**Fix.** Each manifest names the replicas and their generations, once there are predecessors. A leader that finds its successors in what it would reclaim stops before it signs. A leader for whom no quorum is left resigns, so its replicas are [unconfirmed](../fresh-checkpoints.md) until the next has asked the witnesses.

**Tests.** `log.TestReplacedMachinesThatReturnTogetherStop`, `TestALeaderThatTheWitnessesHaveOutrunReclaims`.

**Costs, and what is left.** Such a fleet's manifest grows by about 25 bytes, or 37 with five replicas. Old machines that run `dd575e06` do not stop. Nor do those that return before the new log's first entry, until it has one. Asking the gateways whether they refuse the leader's certificate would need no format, but proves nothing while they are out of reach.
