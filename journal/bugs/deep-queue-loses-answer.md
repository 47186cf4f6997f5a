# A link with a queue of 3 s lost answers

**Found by** an independent test of slow links, by a model. Script: `deep-queue-loses-answer`.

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

**See also** [deep-queue-aborts-upload](deep-queue-aborts-upload.md), [photo-behind-a-5-s-queue](photo-behind-a-5-s-queue.md).
