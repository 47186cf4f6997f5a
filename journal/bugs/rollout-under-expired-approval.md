# A rollout blamed sound seats for an expired approval

**Found by** an independent test, by a model.

**How it showed.** The approval expired during a rollout. Two seats "did not come up on it", and after the renewal the command exited 0 with them on the old release.

**Cause.** Platforms launch nothing under an expired approval, and the planner did not know of the expiry.

**Fix.** The rollout pauses and says why. It judges no seat, and the restarts' clocks begin again at the renewal.

**Tests.** `plan.TestARolloutWaitsForAnExpiredApproval`.
