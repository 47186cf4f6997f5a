# A new monitor missed a flapping seat

**Found by** an independent test of the log and the monitor, by a model. Script: `monitor-first-run-misses-flapping`.

**How it showed.** One seat was evicted five times in two minutes, on a fleet whose keys were two hours old. A monitor that had run before alerted, and a new one said "clean".

**Cause.** An eviction was kept only if it was sure to be under an hour old. Entries carry no time, so a monitor that was new, or ran less than hourly, kept none.

**Fix.** An eviction has both of its bounds, and is kept while it may be under an hour old. A later key tightens the upper one, so a first run does not count the log's whole life. When the bounds are over an hour apart, the alert gives them and says "perhaps".

**Test.** `monitor.TestEvictionsThatMayBeRecentCount`.

**Cost.** Such a monitor may alert, for an hour, on evictions that were spread over a key's life. Its state has version 3.
