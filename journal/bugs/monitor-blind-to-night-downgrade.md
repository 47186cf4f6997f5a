# The monitor missed a downgrade of sleeping seats

**Found by** an independent test of the operator's tools, by a model. Script: `monitor-blind-to-night-downgrade`.

**How it showed.** The operator gave the seats that were off shift an older release. In the morning 8 of 12 live seats ran it, and neither a running monitor nor a new one alerted.

**Cause.** The monitor treated a seat that was off shift as one of another pool, and forgot what it had run.

**Fix.** It follows the release of each of a pool's seats in every shift. Only drains, evictions and counts go by the shift. Both monitors now raise `old-release`.

**Tests.** `monitor.TestSeatsThatWakeOnAnOlderReleaseAreAnAlert`, and `TestSeatsThatWakeOnTheNightsNewReleaseAreNoAlert` against a false alarm.

**Costs, and what is left.** A monitor that is upgraded at night has already forgotten that night’s sleepers.
