# The monitor called a halted trial a downgrade, in a change of shift

**Found by** an independent test, by a model.

**How it showed.** A rollout halted while the day's seats were listed and not yet drawn. The monitor raised `old-release` for an hour. The same halt at noon was a notice.

**Cause.** The fix that made the monitor follow sleeping seats' releases did not follow their drains. A seat that was not drained is no part of a trial.

**Fix.** It notes a drain in any shift. Only one on shift counts as an eviction, or explains a dip.

**Tests.** `TestATrialThatHaltsInTheChangeOfShiftIsNoAlert`.
