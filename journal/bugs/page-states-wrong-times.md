# The monitor's page gave bounds as times

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** Times of service were wrong.

**Cause.** One time stood for a lower bound on a first run, and an upper one later.

**Fix.** Each has both bounds. Times that an earlier version stored keep only an upper one.

**Test.** `monitor.TestThePageGivesTimesAsBounds`.
