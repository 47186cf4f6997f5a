# A restore at night undid a rollback

**Found by** an independent test, by a model. Script: `night-restore-undoes-rollback`.

**How it showed.** A pool was rolled back at night, and the log was restored from a whole archive. In the morning 8 of 12 seats served the bad release.

**Cause.** The log held only unfinished orders. A restore took each pool's release from a vote of what seats had last been listed with, and the sleeping seats outvoted the night's.

**Fix.** Each manifest holds every order: each pool's release, its exceptions, its latest rollout and the held seats. An older archive is converted from the seats that were last listed together, and `log restore` says what it inferred. [The decision](../logged-orders.md) has the costs.

**Tests.** `plan.TestARestoreAtNightKeepsARollback`, on both kinds of archive, and the third statement of `TestPoolsAndShiftsUnderRandomOrders`.
