# Without the log, relays return to a gateway that lacks a shard

**Found by** an independent test of the fixes to relays, by a model. Script: `shardless-gateway-returns-without-the-log`.

**How it showed.** 534 questions lost 87 tokens. Either fault alone lost none.

**Cause.** A missing shard is reported as being behind, which every gateway is while the log is down.

**Fix.** It has a flag of its own in the gateway's notice, and ranks below being behind. It is still reported as behind too, for older relays. A resume spends nothing, so it prefers such a gateway to one that has just started.

**Test.** `relay.TestGatewaysThatMayLackANodeAreUsedLast`.

**What is left.** Gateways that lack different numbers of shards rank alike.
