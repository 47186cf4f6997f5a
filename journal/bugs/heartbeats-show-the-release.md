# Heartbeats showed which release a node ran

**Found by** a comparison of the known issues with the code, by a model. **It is gone between `dd575e06` and later nodes, and platforms now refuse nodes from before `3c689641`.**

**How it showed.** By reading: a node of `68e117b` fills a silence every 290 ms, and one of `dd575e06` every 270. In a rollout, a relay could so tell which kind a phone had drawn.

**Cause.** [Strides](../strides.md) changed the gap, and no test held it.

**Fix.** Today's node has the heartbeat of `dd575e06`, and a test now fixes its size and gaps.

**Why older nodes could not be made alike.** Two released programs differ, so no new node can match both. A gateway could slow all heartbeats to 290 ms only by dropping some, which breaks the count of sealed chunks, and it cannot seal any to speed the old ones up.
So they are refused, which became possible once upgrades passed through `3c689641`.

**Tests.** `gateway.TestHeartbeatsKeepTheSizeAndPaceOfTheLastRelease`. It passed before this change too.
