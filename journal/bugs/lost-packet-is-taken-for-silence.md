# Over QUIC, the wait for a lost packet was taken for silence

**Found by** a rerun of `slow-downlink-loses-answer`, which had passed at the release. `dd575e06` has the same code, and fetches as much too often.

**How it showed.** At 64 kbit/s an answer of 358 KB took 715 to 857 KB of the link, and some runs ended in `interrupted: not-held` after about 90 s.
A run whose answer happened to go over TCP fetched 351 KB.

**Cause.** We traced the phone's requests, and each connection's bytes.

1. [The earlier fix](slow-downlink-loses-answer.md) counted bytes only on TCP sockets. The relay's QUIC fills the link's queue of 2 s, a packet is dropped, and its repeat waits in that queue.
   Nothing behind it can be read meanwhile. The phone doubted the answer after 1 s, while 8.5 KB of it came each second.
2. Each resume opened a connection, whose handshake waited in the same queue, and was doubted in turn. Readers of a finished answer do not end one another, and the phone drops a copy only when a newer one brings a new chunk.
   So up to six copies shared the link. The waste is those copies and their handshakes, and not QUIC's repeats, which was our first guess.
3. The node forgets an answer a minute after it has written it, here at 70 s. A resume after that gets `not-held`, and a few of those end the call, even while an older copy is still arriving.

**A fix that we took back.** The transport told each request of its own stream's bytes as their packets arrived, in any order, by way of quic-go's trace.
In nine runs of the script the link then carried 364, 372, 428, 467, 473, 477, 479, 559 and 711 KB. The last still lost its answer.

An independent test, by a model, then throttled only UDP in mid-answer. Doubt is what moves an answer to TCP, and those bytes now prevented it: an answer of 20 s took over 100 s in five runs of six, and one was lost.
The old fault is no worse than that, so we undid the change. A whole fix must count the bytes, and still try TCP when they come too slowly.

**Still open.** All three steps. Two other things also start the second.
The script's link hands over a relay's batch of seven datagrams at once, after a true gap of 1.1 s. And in the run that failed, a hedge had been sent before the first chunk, and took the answer over from a copy that was arriving.
We tried no fix for those. More patience would delay every resume after a relay's death, and a longer hold at the node would keep users' answers for longer than is promised.
[A resume that has got further now keeps the answer](../full-memories.md).
