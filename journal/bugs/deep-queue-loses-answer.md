# A link with a queue of 3 s loses answers

**Found by** an independent test of slow links, by a model. **It is not fixed.**

**How it showed.** Phones shared a 1 Mbit/s link with a download that kept a queue of 3 s full. With the other fixes for slow links in place,
7 of 36 answers still ended in `interrupted: not-held`. With a queue of 1 s none did.

**Likely cause, by reading.** A relay drops a connection that has acknowledged nothing for 2 s, which is less than this link's round trip.
A resume needs a handshake first, and two or three such round trips outlast the 8 s for which a node waits for a reader.

**What a fix needs.** The relay's limit must follow each connection's round trip. Raising it for all was not tried: a vanished phone's slot
is freed after that limit and the node's 8 s, and two workloads allow 10 and 11 s for the sum.
