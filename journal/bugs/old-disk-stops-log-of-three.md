# A disk of five stopped a log of three

**Found by** an independent test of the operator's tools, by a model. Script: `old-disk-stops-log-of-three`.

**How it showed.** After a restore from five replicas into three, a returning disk exited at every start, and the others waited for it.

**Cause.** [The fix for its mirror image](old-disk-stops-replica-of-five.md) excepted only a file of three among five.

**Fix.** A file of either size now counts as empty in the other.

**Test.** `log.TestADiskOfFiveCountsAsEmptyAmongThree`.
