# When most witnesses' clocks stepped back, every question failed

**Found by** an independent test of clocks and networks, by a model.

**How it showed.** Five witnesses of seven stepped an hour back. At the next manifest 20 of 20 questions failed with `stale-log`.

**Cause.** The check for a leap looked only ahead, so the log published the backdated checkpoint.

**Fix.** It looks both ways, in the leader and in deputies.

**Tests.** `log.TestTheLogWaitsOutALeapOfTheWitnessesClocks/back`, `TestOnlyALeapThatBothClocksShowIsExcluded`.

**Costs, and what is left.** If the witnesses and the replicas were all fast, and only the witnesses are corrected, the log waits for the replicas' clocks too.
