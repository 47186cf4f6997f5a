# A QUIC of our own

## Problem

The relay was the dearest role, and quic-go, with its goroutines and channels for each connection, was about half of it.
A prototype on an event loop, grafted under the relay, took 0.59 of its CPU. No library can be driven from a loop and has early data.
But the prototype had no bounds on memory, no Retry, no protocol checks and one cipher, and this code faces the internet.

The figures here are from a shared 32-vCPU AMD EPYC guest whose load average was 50 to 600. Those on a simulated clock do not depend on that.

## Design

`internal/relay/quic` has no socket, clock or lock. Its owner gives it the time and datagrams, and calls `Flush`. We kept the prototype's shape and rewrote its code, since most of the missing checks needed other data structures.

| Choice | Instead of | Why |
|---|---|---|
| Handlers run only inside `Receive` and `Flush`. Closing sets a flag, and `Flush` does the rest | Calling back from `Close` or `Reset` | Any call is then safe inside any handler, and no parser finds its state gone |
| A connection's timer only marks it for `Flush`, which looks at every deadline | A timer for each purpose | One path does all that is due, whatever woke it |
| A heap of timers in which putting one off is a single store | The prototype's wheel, turned each millisecond | An idle loop must not wake, or the test bed's stories that sleep for months never end |
| A stream's end is one more position after its last byte | A flag beside each range | Loss and acknowledgement need no second case |
| A probe repeats the oldest packets and leaves them in flight | Giving them up, as the prototype did | A late acknowledgement still times the round trip, and a true loss still cuts the window |
| One connection ID for a connection's life | Spare IDs | Phones do not move by choice, and each spare ID costs frames both ways |
| The kernel steers by the ID's second byte, with ten instructions of classic BPF | Passing strays between loops, which we wrote first | It also lets the relay give new connections to only as many loops as it has processors in use |
| Other goroutines wake a loop by moving its socket's read deadline | An eventfd, or a reader goroutine and a channel | It works alike on the simulated network, and needs no second goroutine |
| Past a budget, the connection that holds most is closed | A smaller window for all | A photo needs its 256 KB, and few connections ever hold any |

## The floor

The server's side alone, in memory and with warm caches (`go test -bench . -cpu 1`):

| Work | Server's µs | Of which no QUIC on `crypto/tls` can save |
|---|---|---|
| A resumed connection with a 2 KB question and a new ticket | 135 to 187, in seven runs | 71% by the profile: 44 for P-256 and 27 for the rest of TLS |
| A 300-byte chunk and its acknowledgement, with no allocation | 2.1, with four readings of the clock | About 0.5 to seal one packet and open another, by the prototype's figure |
| 12 KB of upload | 7.7 | Not timed apart |
| An idle connection | 5.7 KB | Its four AES key schedules and two GCM tables, about 2.5 KB |

An answer of `mobile.json` has 0.74 new connections and 22 chunks. So the core takes about 170 µs of it, against a floor of about 95. System calls and cold caches come on top, and cost more than both.

Two ways to make a handshake cheaper were tried, five alternating runs each. **Neither was kept**, since both were inside the noise and each needs a trick:

| | Server's µs | Allocations, both ends |
|---|---|---|
| As it is | 178, 153, 135, 165, 164 | 1,326 |
| Growing the stack of `crypto/tls`'s goroutine at its start, from its context's `Done` | 163, 143, 137, 167, 145 | 1,328 |
| An HMAC that does not allocate, for packet keys | 162, 155, 148, 158, 155 | 1,186 |

## One lost packet

A question's first bytes leave when the server has timed one round trip or none, which is when RFC 9002's timers are at their most careful.
`BenchmarkWaitUnderLoss` asks 4,000 questions over new connections with a ticket, on a simulated 60 ms path that loses 1% of the server's datagrams. Without loss the wait is 65 ms.
The varying path adds up to 20 ms each way.

| Probing | p99 wait, ms | On the varying path | Datagrams an answer there |
|---|---|---|---|
| As the RFC has it, with a first timeout of 200 ms | 260 | 270 | 27.3 |
| **With all three changes** | **140** | **192** | 28.2 |
| Without repeating the handshake after 80 ms | 155 | 274 | 27.8 |
| Without starting the variation at 1/32 of the round trip | 140 | 218 | 27.8 |
| Without timing the first probe from the oldest packet | 180 | 220 | 27.9 |

The price is 3% more datagrams on a path that varies. A p99 at 1% loss hides a class of loss that strikes just under one question in a hundred, so a test also drops each of the server's datagrams in turn. The worst costs 92 ms.

We had expected the first two changes to be enough. That test showed 115 ms for a lost last datagram: the ticket leaves a round trip later, and put the probe off.
It also showed 195 ms for a lost first datagram when the reply has used up the limit on amplification. Only the client can cure that, with one more copy of its hello. Nor can a server repair a lost hello, or the lost end of early data, in under two round trips.

**With the real phone the aim of 160 ms was missed.** These are `mobile.json` at `small` for 50 s, with no events, and every phone on the 60 ms link with 1% loss both ways. Each pair ran side by side, once.

| Pair | Build | Warm text's p99, ms | A chunk's p99, ms | The control's p99, ms |
|---|---|---|---|---|
| 1 | `68e117b` | 288 | 263 | 8 |
| 1 | The relay on this QUIC | 228 | 77 | 12 |
| 2 | The same, a little later | 194 | 95 | 6 |
| 2 | With `experiments/relay/more-copies.patch` | 189 | 76 | 6 |

That patch makes the phone pad for a repeated handshake, always copy its hello, and copy each datagram that may end a request. We expected it to close the gap. It gained 5 ms, which one run cannot tell from noise, and it costs uplink, so it was not kept.
[A later entry](lost-datagrams.md) traces what the slow questions waited for.

## What the tests found

| Fault | Found by | Cure |
|---|---|---|
| A Retry gave a random connection ID, so the kernel steered the second hello to a loop that could not check its token | aioquic, on two loops. Tests in memory have one. The fault came in with steering by ID | The Retry's ID names its loop |
| quic-go sends no Finished message while early data fills its window, and sets no timer for that data. If the acknowledgements were lost, both ends waited for the idle timeout | One of 20 repeats of the test against quic-go at 4% loss, and then one seed in 900 | The server repeats its acknowledgement. 10,000 seeds at 4% loss and 15,000 at 15% then passed. Released phones have that client |
| Each slow answer counted up to 3.7 KB toward the budget, so some 20,000 open ones would have had honest connections closed | Reading the relay's settings beside the core | The first 4 KB of a connection do not count |
| Early data could open streams without bound by resetting them, while the relay holds some requests until the handshake ends | The same | The limit rises only after the handshake |
| An acknowledgement walked every packet in flight, and one datagram can hold 250 of them | Reading | A binary search |

One of the first 2,000 seeds of the property test failed for a wrong premise. Its client changed address with nothing left to send, and no server can find such a client. The test's client now sends a packet when it moves.
20,000 seeds then passed. The five fuzz targets ran 2.4 million inputs in seven minutes, and found nothing. That is little for a public parser.

## Light phones

The drill had a QUIC client of its own, of about 950 lines. Light phones now use this core, over their TLS that makes no key exchange, through the five methods of `tls.QUICConn` that the core needs.
The client's end keeps the RFC's timers and quic-go's rule for acknowledgements, so that it loads a relay as a real phone does.

`peak.json`'s traffic at 100 a second for 20 s, light and real phones side by side, three times:

| | Light | Real | Ratio |
|---|---|---|---|
| The fabric, µs an answer | 9,174, 8,876, 9,044 | 9,625, 9,224, 9,422 | 0.95 to 0.96 |
| The relay alone | 2,185, 2,061, 2,139 | 2,440, 2,334, 2,349 | 0.88 to 0.91 |
| Packets a second | 24,927, 25,003, 24,946 | 25,180, 25,415, 25,294 | 0.98 to 0.99 |

**The aim of 800 µs for a light phone's answer was missed.** One process at 600 a second took 1,900 µs by the report and 1,500 by its profile, filled its core, and ran 2.8 s late at p99 (one run).
Keeping answers on QUIC moved work into the generator: the kernel used to acknowledge each chunk, and now the phone wakes 25 ms later to do so. Sending datagrams is 23% of the profile, and timers, mostly those wake-ups with their sends, 19%.
So the drill now counts chunks and bytes when it splits its load among processes.

Two savings were left alone, since they would flatter the relay: acknowledging a chunk at once, while it is in the cache, and sending photos with segmentation offload. Each bunches the relay's work as no real phone does.

A wrong lead: in the first comparison, still on quic-go's relay, the new light phones made it 50% dearer. That relay sent phones to TCP when it was short of CPU, and the machine had starved one run more than the other. Side by side, the old and new light phones took 1,880 and 1,800 µs, and then 1,744 and 1,864, though both were then mostly on TCP.
