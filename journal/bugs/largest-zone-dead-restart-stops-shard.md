# A planned restart stops a shard once the largest zone is dead

**Found by** an independent test of the fixes to the ledger, by a model. **No fix has been tried.** `e2e/known/testdata/largest-zone-dead-restart-stops-shard` shows it.

**How it showed.** With four gateways and four issuers, five were needed and four were left.

**Cause.** The count of spenders that must vouch can exceed those outside the largest zone.

**What to try.** Count zones.
