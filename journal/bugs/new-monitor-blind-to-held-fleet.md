# A new monitor excused a fleet that was held at 70% after a rollout

**Found by** an independent test of the monitor, by a model. Script: `new-monitor-blind-to-held-fleet`.

**How it showed.** A rollout ended, and three seats of ten were held out for over ten minutes. A new `monitor --once` said "clean", and one that had run before alerted.

**Cause.** Entries carry no time, so a first run takes a move under the present keys for a recent one. [That](monitor-blind-to-held-fleet.md) renewed any dip, also one that began after the last move.

**Fix.** It renews a dip only while seats drain or are marked as restarting, or if seats have moved in it and the rollout is unfinished.
Asking only for the last was the finder's proposal, and would alert on each batch of a small fleet's rollout.

**What is left.** Drains and marks are the operator's word, so it can still put off a new monitor's alert. One that keeps its state alerts ten minutes later.
A controller of `04e153e` marks no seat, so a new monitor may alert while a large batch of its rollout restarts.

**Test.** `monitor.TestANewMonitorExcusesADipOnlyWhileARolloutGoesOn`.
