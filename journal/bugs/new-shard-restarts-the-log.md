# A new shard needed a restart of the log

**Found by** a comparison of the manual's pages, by a model. One said that servers follow added machines with no restart, and another restarted the log for a shard.

**Cause.** The controller read `shards` once, though it read its gateways and issuers again.

**Fix.** It follows all three. A replica with an older list may still open an epoch under it, which is safe: each epoch carries its own map.

**Test.** `controller.TestANewShardNeedsNoRestart`.
