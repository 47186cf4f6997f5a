# An earlier disk stops the log after a reclaim

**Found by** an independent test of the fixes to the log, by a model. **No fix has been tried.** `e2e/known/testdata/old-disk-after-reclaim` shows it.

**How it showed.** After entries had come back from the witnesses, one replica started on its earlier disk. It led for good while catching up, or said `ready` with 10 of 13 entries.

**Cause.** A reclaim goes on in Raft terms that the lost disks had used.

**What to try.** Begin an era at a reclaim, as a restore does.
