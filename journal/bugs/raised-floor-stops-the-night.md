# A trust root's floor was held only to the present shift

**Found by** an independent test, by a model.

**How it showed.** A root raised `min_live_seats` to six by day, while one of the night's six seats was retired. At night every phone got `fleet-too-small`.

**Cause.** Approvals and seat orders looked at the coming shifts, and a trust root did not.

**Fix.** It does now, with the same function.

**Tests.** `controller.TestATrustRootsFloorMustHoldAtNightToo`.
