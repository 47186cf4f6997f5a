# The monitor excused a fleet that was held at 70%, for as long as the operator liked

**Found by** an independent test of the log and the monitor, by a model. Script: `monitor-blind-to-held-fleet`.

**How it showed.** Six seats of twenty were held out, and every four minutes another began a drain that was called back. There was no alert in 11 minutes.

**Cause.** Any drain counted as a rollout's step, and excused for ten more minutes every seat that had ever been drained. The same step hid seats that were left on another release (`lent-seat`).

**Fix.** A dip is excused for ten minutes from its start, and again each time that as many seats have moved to another release as it lacks. Only a move puts off `lent-seat`. A new monitor excuses no dip unless a seat has moved under the present keys.

**Rejected.** Dating each drained seat, as the finder proposed. An operator could then drain another six every nine minutes, or move one seat for show. The test plays all three.

**Tests.** `monitor.TestAFleetThatIsHeldSmallAlertsInTenMinutes`, `TestANewMonitorExcusesNoDipWithoutAMove`, `TestDrainsDoNotHideSeatsLeftOnAnotherRelease`. `TestALongRolloutExplainsItsDip` guards the other side.

**What is left, on purpose.** A rollout that has moved under half of the seats, and then waits ten minutes for long answers, raises `lent-seat`. The log shows just what it would if the seats were lent,
and the manifest's mark of a restart is the operator's own word. The alert had said that no rollout was moving the rest, and now says only that no seat has moved.
