# A shard's crash loop used up the hour's keys

**Found by** an independent test, by a model.

**How it showed.** After four crashes of a shard, 8 s apart, all its replicas were ready and 72 of 72 questions failed, with a wait of 55 minutes.

**Cause.** Each return from a break got a key at once, and phones follow three in an hour.

**Fix.** The last key is not given to a shard in a crash loop. It leaves that shard out if the region can spare it, and otherwise waits until the shard has stayed up a quarter longer than before. See [the design](../where-a-token-can-be-spent.md#the-last-key).

**Test.** `controller.TestACrashLoopLeavesAKeyForItsEnd` and `controller.TestTheLastKeyLeavesOutAShardInACrashLoopIfOthersCanStandIn`.
