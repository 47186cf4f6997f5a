# One crash broke a shard whose life had been founded by a bare quorum

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** Two replicas of three were restarted while the witnesses lacked a quorum, and one of them then crashed. 0 of 40 tokens were good. In simulation the same followed with no witness down: stop one replica, restart a second, and crash the third.

**Cause.** A seal counted only in its own life. So the replica that was no founder had lost its memory as far as the rule knew, until it had joined. A voter that heard of a new life left no seal at all, and a founder that read the log late found its name gone.

**Fix.** The log keeps the last run of each place that is no founder, and that run's seal goes on counting. A voter seals when it hears of a later life. Founders stay listed until all their places vote. A run that has asked for grants can withdraw, so a crash during a peer's join breaks nothing either. See [the design](../seals-across-lives.md).

**Test.** The schedules `planned`, `crash-in-a-join`, `old-absentee` and `hidden-run` of `ledger/sim`.

**Costs, and what is left.** 22 bytes in the manifest for each absent place. `sim.TestKnownIssueACrashAndAStopWithinOneJoinBreakAShardOfThree` shows what is left.
