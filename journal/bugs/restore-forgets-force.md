# A forced rollout halted after a restore

**Found by** an independent test, by a model. Script: `restore-forgets-force`.

**How it showed.** Two machines that had moved died after a restore, and the rollout halted although it had been ordered with `--force`.

**Cause.** The logged order had no field for that option.

**Fix.** The logged order has every option. An earlier release's archive still lacks it, and `log restore` says so. [The decision](../logged-orders.md) has the costs.

**Tests.** `plan.TestARestoreKeepsTheOrderToForceARollout`.
