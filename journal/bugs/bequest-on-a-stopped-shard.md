# An issuer's restart beside a stopped shard held back quota of the sound one

**Found by** an independent test of the core, by a model.

**How it showed.** With one shard of two stopped, the issuers were restarted by plan, twice. 32 of 32 accounts whose slots lay on the sound shard then got no token.

**Cause.** The next run takes over the file of credit by claiming its random name, which fell on any shard.

**Fix.** The issuer draws names until one lies on a shard that votes.

**Test.** `issuer.TestRestartsBesideAStoppedShardHoldBackNoCredit`.

**Costs, and what is left.** The credit still waits if that shard stops between the issuer's stop and the next run's first request.
