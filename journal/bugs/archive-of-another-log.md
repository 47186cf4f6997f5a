# The archive took another log for this one

**Found by** an independent test of the operator's tools, by a model. Script: `archive-of-another-log`.

**How it showed.** On a folder that held a longer log, `log archive --once` exited 0 and copied nothing.

**Cause.** Any checkpoint that was no larger counted as already held.

**Fix.** `Archive.Take` proves that a shorter checkpoint is a prefix.

**Test.** `log.TestAnArchiveTellsAShorterLogFromItsOwn`.
