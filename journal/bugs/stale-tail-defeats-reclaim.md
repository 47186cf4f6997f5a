# One uncommitted entry defeats the reclaim

**Found by** an independent test of the fixes to the log, by a model. **No fix has been tried.** `e2e/known/testdata/stale-tail-defeats-reclaim` shows it.

**How it showed.** Two disks were lost, and the survivor held an uncommitted order. It signed a tree that the witnesses' does not extend, and the log stayed down with every replica `ready`.

**Cause.** `findLoss` looks for a continuation of the whole tree, and not of its last cosigned checkpoint.

**What to try.** Compare with the witnesses before committing or signing a tail.
