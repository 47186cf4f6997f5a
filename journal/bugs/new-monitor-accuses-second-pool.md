# A new monitor accused a sound rollout in the second pool

**Found by** an independent test of the operator's tools, by a model. Script: `new-monitor-accuses-second-pool`.

**How it showed.** It raised `lent-seat` while the rollout was moving seats.

**Cause.** On its first run a monitor takes an undated rollout for a recent one. It did so only for the first pool.

**Fix.** It does so for each. The script's monitor now exits 0.

**Tests.** `monitor.TestANewMonitorExcusesARolloutInAnyPool`.
