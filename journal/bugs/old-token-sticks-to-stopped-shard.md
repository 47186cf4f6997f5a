# A token of the key before stuck to its stopped shard, though the wallet had good ones

**Found by** an independent test, by a model.

**How it showed.** The key in use lay on a new shard, and the retiring one stopped. 0 of 12 questions were answered: each sent one old token until its deadline.

**Cause.** A call looked for other shards only in the map of the refused token's own epoch, unless that key was unlisted.

**Fix.** A key in use that is mapped to other shards counts too. Phones of v0.7 still stick until the shard is back or the key changes.

**Test.** `keystories.TestAPhoneGivesUpAnEarlierKeysTokenWhoseRetiringShardHasStopped`.
