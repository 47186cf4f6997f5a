# A seal that agreed with none kept a stopped shard in the key's map

**Found by** an independent test of the ledger's changes, by a model. No release had it.

**How it showed.** In one shard of two, a replica was in maintenance, and another came back on a backup. No key had come after 60 s, and 14 of 40 new tokens could not be spent.

**Cause.** A shard that is about to found a life by seals is not left out. That test counted each seal alone, and never asked whether they agreed.

**Fix.** It counts only seals that agree, or that may once an announced run is withdrawn.

**Test.** `founding.TestAShardIsReturningOnlyWithSealsThatMayAgree`.
