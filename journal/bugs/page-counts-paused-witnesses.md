# The monitor's page counted paused witnesses

**Found by** an independent test of the monitor's page in Chromium, by a model.

**How it showed.** "Witnesses 7 of 7" with all paused.

**Cause.** Any cosignature counted.

**Fix.** Only those of the last 45 s do, and old figures turn grey.

**Test.** `monitor.TestAVerdictAgesWhileTheMonitorIsStuck` checks the count.
