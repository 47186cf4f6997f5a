# Replacing a witness stops the log while two others are down

**Found by** an independent test of the fixes to the log, by a model. **No fix has been tried.** `e2e/known/testdata/witness-swap-stalls-log` shows it.

**How it showed.** `trust-root publish` hung, and phones got `stale-log`. `9d870d3` was not affected.

**Cause.** Replicas now drop the old witness as soon as their folder comes, and still need the old root's six.

**What to try.** Go on asking a removed witness until the root in force drops it.
