# A conversion to hardware went through though most seats failed its terms

**Found by** an independent test, by a model.

**How it showed.** Every command exited 0. Under the new root, which cannot be undone, one seat of six served.

**Cause.** Platforms made no report until the root demanded one, and the controller checked no root against their reports.

**Fix.** A platform with a chip reports its guest once the approval has terms. The controller refuses the root if those reports leave a shift under its floor. A revoked chip, or a platform that makes no report, still passes.

**Tests.** `controller.TestARootThatDemandsHardwareNeedsEnoughFitSeats`, `platform.TestAPlatformReportsItsGuestBeforeTheRootDemandsHardware`.
