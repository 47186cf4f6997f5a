# A link with a queue of 3 s lost answers

**Found by** an independent test of slow links, by a model.

**How it showed.** Phones shared a 1 Mbit/s link with a download that kept a queue of 3 s full. With the other fixes for slow links in place,
7 of 36 answers still ended in `interrupted: not-held`. With a queue of 1 s none did.

**Cause.** A relay dropped a connection that had acknowledged nothing for 2 s, which is less than this link's round trip. Most answers were lost after 21 words, or 2.1 s.
A resume needs a handshake first, and two or three such round trips outlast the 8 s for which a node waits for a reader. Over TCP the kernel kept that limit,
and it looks only at acknowledgements, so it could also end an upload whose bytes were still arriving.

**Fix.** `front/silence.go` has one rule for TCP and QUIC. Any packet is a sign of life, and the limit is 2 s or six of the connection's round trips, up to 30 s.
The kernel is asked about a TCP connection only once a write is 2 s old. Raising the limit for all was rejected: a vanished phone's slot is freed after that limit and
the node's 8 s, and two workloads allow 10 and 11 s for the sum. Retuning the kernel's limit for each connection was rejected too, since it would still ignore an upload's bytes.

**Tests.** `front.TestAPhoneIsSilentOnlyOnceItsRoundTripExplainsNothing` and `sock.TestAPeerIsUnheardOnlyWhileItOwesAnAcknowledgement`.
The script lost 8 of 36 answers before, and 0 of 36 in each of two runs after.

**Costs.** One `getsockopt` every 2 s for each TCP connection that is being written to. A phone that vanishes from a link with a round trip over 333 ms holds its slot for up to 28 s longer.

## Uploads

Eight phones each sent 600 KB at 250 kbit/s, four of them beside another upload that kept the queue full. With a queue of 3 s all were answered.
With 5 s, two or three of those four ran out their 200 s, both before and after the fix above.

A trace showed one fault. With six requests open the phone dropped the one that had been silent longest, and that was often the upload, since each new resume counted as just heard.
It now passes over the upload that has given the most signs: `question.TestHedgesDoNotPutOutAnUploadThatItsRelayIsTaking`.

**Not fixed.** Two of the four still failed. A TCP and a TLS handshake take two round trips, so at 5 s they meet the 10 s that the phone allows for them, and most new connections fail.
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
