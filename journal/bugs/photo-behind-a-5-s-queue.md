# Behind a queue of 5 s, a large question waits out its deadline

**Found by** an independent test of slow links, by a model. **It is not fixed.**

**How it showed.** Of four phones that each sent 600 KB at 250 kbit/s beside another upload, two still failed after [an earlier fix](deep-queue-aborts-upload.md).

**Cause.** A TCP and a TLS handshake take two round trips, so at 5 s they meet the 10 s that the phone allows for them, and most new connections fail.
A relay also ends an upload that one lost packet holds up for 10 s. Longer limits were not tried: the relay's bound what strangers can hold. `e2e/known/testdata/photo-behind-a-5-s-queue` shows it.

A later trace of every request showed the chain. Two new connections in three meet the phone's 10 s. A lost packet then leaves the node a second without the part, so it ends the message's stream.
The phone resumes once a second, and with six requests open drops each before its handshake can end. After 8 s the node has let the question go, and it starts again with a new token.

Three changes were tried. Each row is one run on a crowded machine, with only phones that share their uplink.

| Change | Answers lost in 200 s |
|---|---|
| None | 2 of 4 |
| The phone allows 30 s for its handshakes | 2 of 8 |
| That, and once a sign has come 2 s late, the message waits until the part is stored | 4 of 8 |
| That limit, and every wait is at least twice the longest such gap, up to 12 s | 2 of 8 |

None was kept. None mends it, the gains are within chance, and the last two would let one slow relay hold a question for longer. The node's 8 s for a reader is under the three round trips that a new connection needs here.

The node [now waits 30 s](slow-upload-outlasts-its-node.md) for a phone whose part is missing. Three more runs followed, again counting only phones that share their uplink.

| Change | Answers lost |
|---|---|
| That alone | 3 of 4, in 200 s |
| With 30 s for the phone's handshakes | 4 of 4, in 130 s. Two of those had begun |
| With that, and every wait at least three times the last two connects | 3 of 8, in 200 s |

Only the first was kept. A trace of the second showed the phone opening a connection each second, and dropping each after five, where one needs ten. With the third, the five that were answered took 130 to 163 s.
