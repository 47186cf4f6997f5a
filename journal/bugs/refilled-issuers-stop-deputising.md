# Issuers that lost their disks in an outage of the log stopped deputising

**Found by** an independent test, by a model.

**How it showed.** With the log down, the issuers lost their disks one at a time. Each got its keys back, and ten minutes later 12 of 12 phones failed with `stale-log`.

**Cause.** A deputy acts for a day after it last heard the log, and knew that time only from its own disk.

**Fix.** Deputies pass that time on unchanged, so it cannot lengthen the day.

**Tests.** `TestADeputyWithAnEmptyDiskActsForTheRestOfItsPeersDay`.
