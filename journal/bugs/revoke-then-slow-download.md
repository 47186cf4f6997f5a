# A slow download after a revocation halted a sound release

**Found by** an independent test of the log and the controller, by a model. Script: `revoke-then-slow-download`.

**How it showed.** After `revoke --then`, a download of 40 s gave "the release failed", though no seat had run it.

**Cause.** A seat's patience ran on during a download.

**Fix.** [The seat's clock](release-blamed-for-waits.md) stops meanwhile.

**Test.** `plan.TestASlowDownloadAfterARevocationHaltsNothing`.
