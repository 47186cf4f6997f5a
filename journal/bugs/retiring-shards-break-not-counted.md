# A retiring shard's break added no quota

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** A shard held only the tokens of the key before the one in use, and broke. A phone got 26 answers of its 32, and `ledger_breaks` stayed 0.

**Cause.** A break was counted with the key that answered it, or else if the shard lacked the epoch in use, and then only as the day's first. A retiring shard is given that epoch too, though nothing is mapped to it.

**Fix.** A break is counted if an open epoch that is mapped to the shard loses its first shard by it, unless a new key will count it.

**Test.** `controller.TestARetiringShardsBreakIsCountedThoughItCostsNoKey`.
