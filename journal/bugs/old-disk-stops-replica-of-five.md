# A disk of three could not return among five

**Found by** an independent test of the operator's tools, by a model. Script: `old-disk-stops-replica-of-five`.

**How it showed.** After a restore into five, a replica that had been off exited at every start.

**Cause.** Its file has another version, which was checked before any peer could tell it of the era.

**Fix.** It now counts as empty, and is left untouched until a leader fills it, so that five configs without a restore destroy nothing.

**Test.** `log.TestADiskOfThreeCountsAsEmptyAmongFive`.
