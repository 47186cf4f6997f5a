# A long hang stopped a log with slow clocks for good

**Found by** an independent test, by a model. Script: `hung-disks-stop-slow-log-for-good`. No release had it.

**How it showed.** The replicas' clocks were 3 minutes slow, and their disks hung for 145 s. They then blamed the witnesses' clocks and published nothing, until 10 of 10 questions failed.

**Cause.** The checkpoint that the hang had held back passed for [a step back of the witnesses](slow-witnesses-stop-at-once.md). The true time was then ahead by both of a replica's clocks.

**Fix.** A checkpoint's time is only a lower bound. Replicas and deputies follow a step back after ten checkpoints in a row show it.

**Test.** `log.TestACheckpointThatAHangHeldBackIsNoLeap`.
