# Round trips between the phone and the relay

## The problem

On a 60 ms link a question waited 260 ms beyond its one necessary trip, and the servers took 5 ms of that. Most questions open a connection,
since a device asks once in eleven minutes: one trip for TCP, one for TLS, one for the view and one for the bundle.

## Method

`experiments/firsthop` runs the shipped transport against a real relay program and a scripted gateway, over a line of TUN devices with 60 ms,
8 Mbit/s up and 30 down. A question has 3,000 bytes and 1,700 of key and token, and the fleet has three seats, so the view is small.
Times are to the first byte. They include the one necessary trip and 3 ms of upload. The lossy runs have about 1,500 questions and no hedging.

## Each change by itself

| The phone has no connection | Trips | Median, ms | p99 at 1% loss | KB up, down |
|---|---|---|---|---|
| New chat, as release 65151fa | 5 | 319 | 1,330 | 6.7, 6.3 |
| The view with the bundle, over TCP | 4 | 257 | 1,275 | 6.8, 6.4 |
| 0-RTT alone | 3 | 198 | | 10.2, 6.0 |
| **Both** | **2** | **137** | **398** | 10.4, 6.2 |
| Later turn, over TCP | 3 | 194 | 1,212 | 5.7, 3.0 |
| **Later turn, 0-RTT** | **1** | **70** | **396** | 9.2, 4.1 |
| No ticket, over TCP | 5 | 320 | 1,338 | 5.9, 6.7 |
| No ticket, QUIC | 4 | 262 | | 12.2, 7.8 |
| **No ticket, QUIC and a pushed view** | **3** | **202** | **461** | 13.1, 8.3 |

With UDP blocked, the three shipped rows take 291, 226 and 352 ms: TCP's figure and 33 ms.

| A later turn's size | 10 KB | 20 KB | 38 KB | 60 KB | 300 KB |
|---|---|---|---|---|---|
| Median, ms | 78 | 88 | 131 | 153 | 405 |
| Beyond one trip and the upload | 8 | 8 | 33 | 33 | 45 |

quic-go's first window is 40,960 bytes of packets, which leaves about 36 KB for a question. It also paces that flight for a round trip of 100 ms,
which is slower than this link beyond 25 KB. An address token would give it the true round trip, but a ticket from TCP has none.
A larger first packet would raise the window, and fail on paths with a small MTU. We took neither.

## Decisions

**HTTP/1.1 on QUIC streams, not HTTP/3.** quic-go's HTTP/3 holds a POST until the handshake is over, and cost 14% more CPU in the prototype.
One parser and one reply writer now serve both transports.

**A ticket from TCP serves for QUIC.** `Prepare` uses TCP, and a phone that only ever prepares would never hold a ticket. A QUIC handshake made only to fetch one
would cost the relay as much as the whole question. TLS allows early data if the session says so and the ALPN name is the same, so both transports use `http/1.1`, and
each side marks its own copy. The price is 20 lines that imitate quic-go's private record of transport parameters. If that changes, a connection takes one more trip and a test fails.

**Padding, not address tokens.** A token is void when a carrier's NAT gives the phone another address, and needs one more shared key.
Our first padding sent copies of the first datagram a millisecond after the request. It passed its test and failed on the line: a tenth of new chats took three trips, and half at 1% loss.
quic-go counts a duplicate toward its limit, but sends nothing because of one. The copies now go before a datagram that it must process, and the test delays each datagram.
We also saw a handshake starve for good when its first reply was lost and a long answer took all of each new allowance. The relay now writes at most 16 KB before the handshake ends.

**Keys by exchange, not from a seed.** Keys derived from a provisioned secret need no peers, but whoever later steals that secret can open every recorded first flight, and with the operator learn who asked.
Random keys in memory, passed between peers, cost 130 lines and a port that relays already had.

**Replay is a matter of privacy here.** The ledger and the node's counter make a copy harmless. But an operator who watches a network could replay a first flight, and see which request arrives twice.
So a relay takes a ticket once, and acts on early data only if it names that relay. A register shared by the party would have cost a trip between relays.

**The view rides on the POST.** As a field it would overflow nginx's buffer for heads, and as an interim response it would be dropped by proxies. A prefix of the body passes through anything.
The guarded request has its own path, so that a relay which cannot guard refuses it.

**TCP stands by, and nothing is blocklisted.** We planned to wait 150 ms for QUIC and then remember for some minutes that UDP is blocked. Dialling TCP at once, and starting TLS only if QUIC lags, needs no memory,
costs 33 ms where UDP is blocked, and finds a crashed relay in one trip. But a busy relay also lags, and then got two handshakes for each question. So one bit is kept: where UDP has worked, the dial waits 250 ms.

**QUIC also for bodies over 13 KiB on a kept TCP connection**, whose window returns to ten packets when idle. This is by reasoning, and was not timed. It is one text in twenty, so it would otherwise set the p99.

**Not built: TCP on links with no delay.** Over loopback TCP is 0.6 ms quicker for text and 5 ms for a photo, and a rule that chose it there would lower the CPU of every workload with a local link.
No phone has such a link, so those figures would no longer show what a relay costs.

What all this costs in CPU is in [relay-cpu.md](relay-cpu.md).

## Through the proxy

`firsthop -proxy` runs `blindlot proxy`, unchanged, across the same line to a whole cluster of 16 nodes and three relays. Times are to the whole answer, so they include the fabric, the built-in
inference and the phone's disk. 60 proxies ran with no loss, and 150 with 1%, so each p99 is the worst or second worst sample.

| The device | Trips | Median; p99, ms | The same at 1% loss | KB up, down |
|---|---|---|---|---|
| Later turn, connected | 1 | 93; 103 | 86; 211 | 7.2, 3.2 |
| Later turn, no connection | 1 | 99; 114 | 86; 162 | 9.3, 4.1 |
| New chat, connected | 2 | 156; 164 | 151; 301 | 6.9, 5.1 |
| New chat, no connection | 2 | 165; 177 | 159; 417 | 12.1, 6.8 |
| Restarted, so no ticket | 3 | 235; 253 | 227; 415 | 13.7, 6.9 |
| First contact | 5 | 376; 412 | 378; 839 | 18.3, 12.4 |

## The phone's padding and copies

These are the exact rules, which the manual gives in short.

**Padding.** At first a relay [may send](../docs/protocol/relay.md#connections) only three times the bytes that it has received. So a phone whose user is waiting repeats its first datagram
until there is room for the reply that it expects: a view as large as its last, a bundle if it asks for one, and with no ticket 4,200 bytes of certificates.
With no ticket it also pads its hello to two datagrams. It uses no address tokens.

**Copies against loss.** A phone whose user is waiting sends its first datagram at least twice. Every phone sends the end of its handshake and the last datagram of each request twice, since no later packet would show their loss.
If the first datagram that it hears is not the relay's first, it sends its own first one again.
