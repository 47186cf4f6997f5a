# The log signed a fork beside two witnesses that held the lost entries

**Found by** a model's reading of the code, and on real processes by an independent test of the log, by a model. Script: `two-witnesses-ahead-fork-log`.

**How it showed.** After two disks were lost, the log signed a fork and stranded two witnesses. Plain restarts of three others then stopped it.

**Cause.** Entries that only a minority had cosigned were not reclaimed.

**Fix.** The leader [surveys the witnesses](stale-tail-defeats-reclaim.md) first. Any witness that shows them now suffices. A thief of the log's key gains nothing by that, since it can reach every witness.

**Test.** In `log.TestAReclaimThatFailsIsTriedAgain` only two witnesses have the lost entry.
