# A second planned stop forfeits the heir

**Found by** an independent test of the fixes to the ledger, by a model. **No fix has been tried.** `e2e/known/testdata/second-stop-forfeits-the-heir` shows it.

**How it showed.** Beside a dead replica, a second SIGTERM before the restarted one voted stopped the shard.

**Cause.** The inheritance goes to the first run that announces itself, which hands nothing back if it never voted.

**What to try.** Announce only once vouched for.
