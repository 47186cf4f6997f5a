# `lent-seat` stayed in force after a trial's only seat was retired

**Found by** an independent test of the monitor, by a model. Script: `lent-alert-outlives-retired-trial`.

**How it showed.** A release is tried on one seat of six, which is then retired. The monitor alerts that "0 of 5 seats run" it, and a rollback does not end that, since no seat moves.

**Cause.** Retired seats were left out of the count, but a rollout with no seat left still counted as one.

**Fix.** Such a rollout is over. A seat that is only out still counts, since it may return.

**Test.** `monitor.TestATrialEndsWhenItsOnlySeatIsRetired`.
