# One platform's full disk halted a sound rollout

**Found by** an independent test of the whole system under load, by a model. Script: `full-disk-halts-rollout`.

**How it showed.** The rollout said that the release had failed, though the seat had never run it.

**Cause.** A seat was restarted after a wait even if its platform lacked the binary.

**Fix.** A seat whose download outlasts the wait is called back, serves its old release, and moves when the binary is there. A seat that never launched the release does not count against it. A platform says that it is fetching between two tries too, and why the last failed, which `status` shows.

**Test.** `plan.TestSeatsWithAFullDiskServeOnAndMoveLater`.
