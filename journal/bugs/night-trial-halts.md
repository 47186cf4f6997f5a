# A trial of seats that were off shift halted at once

**Found by** an independent test, by a model.

**How it showed.** The order exited 1 with "no seat came up on the release", and in the morning neither seat ran it.

**Cause.** A rollout halted if no seat was good, even if none had been able to try.

**Fix.** A trial whose seats are all off shift and stopped ends as done, and they start on its release.

**Tests.** `plan.TestATrialOfSeatsThatAreOffShiftBeginsInTheMorning`.
