# One pause in a growing ledger used up the hour's keys

**Found by** an independent test, by a model.

**How it showed.** A second shard was being added while an issuer was down. The first paused for 15 s, and three keys went at once, each mapped to the paused shard alone. The hour's first break then stopped every question.

**Cause.** The verdict counted the new shard as a spare by the config's policy. The epoch was mapped by another policy, which withholds a shard until every spender knows it.

**Fix.** The verdict is made from the map that the next epoch would get, and carries the policy by which that epoch is then opened.

**Test.** `controller.TestAShardThatSomeSpenderDoesNotKnowIsNoSpare`.
