# A gateway that had lost one shard stayed in use, and cost tokens

**Found by** an independent check of clients' records under faults, by a model. Script: `gateway-without-a-shard-burns-tokens`.

**How it showed.** One gateway of three was cut off from one of two shards. 625 questions lost 73 tokens, since a phone takes such a refusal for the shard's own outage and tries another token.

**Cause.** A gateway was fit while it reached any one shard.

**Fix.** It tells relays that it is behind while it lacks a quorum, the config or the digest key for any open token epoch. They then prefer a whole gateway. If the shard itself is down, all gateways are alike and all stay in use.
It still says `ready`: it cannot tell the two cases apart, and one shard's outage must not take every gateway out.

**Test.** `ledger.TestAClientThatLacksOneShardOrKeyDoesNotCoverTheEpochs` checks the client's half. On real processes 596 questions then lost no token.
