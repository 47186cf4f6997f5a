# What phones connect to

## The problem

Half of all questions open a TLS connection, and every chunk is one write to one phone, which nothing can batch. So the relay is the
dearest role on chat, once tokens are cheap.

## The handshake

`experiments/handshake`, one core of an AMD EPYC (family 25), three runs, microseconds:

| Key exchange, certificate | Relay | Phone | Bytes |
|---|---|---|---|
| X25519MLKEM768, ECDSA, with a ticket (Go's default) | 288 to 307 | 506 to 532 | 3,415 |
| X25519, ECDSA | 203 to 211 | 345 to 359 | 989 |
| X25519, resumed | 159 to 191 | 167 to 203 | 886 |
| P-256, ECDSA: **ships** | 172 to 185 | 317 to 339 | 1,055 |
| P-256, Ed25519 | 156 to 164 | 298 to 316 | 1,000 |
| P-256, RSA-2048 | 1,287 to 1,305 | 276 to 280 | 1,444 |
| P-256, resumed | 129 to 137 | 139 to 146 | 952 |

P-256 beats X25519 in Go, which we had not expected. The hybrid buys little here: this TLS wraps Oblivious HTTP, and the question inside has its
own hybrid layer. Someone who records traffic and later breaks both classical layers learns the seat and the token, and not the question.
Public authorities issue no Ed25519 certificates. Resumption would save 20 µs an answer at the relay, about 1.5% of its cost. It saves no round trip,
needs a ticket key that all relays share, and ties a phone's visits together, so it is off.

## The HTTP version

Chat at 600 questions/s on 20 nodes, for 12 s, on 32 quiet cores of the same kind:

| Phone to relay | Relay, µs an answer |
|---|---|
| HTTP/2 on net/http (one run) | 2,576 |
| HTTP/1.1, chunks written by the link's goroutine (three runs): **ships** | 1,403 to 1,462 |

A phone has one question at a time, so HTTP/2 gives it little. Its loss is the ping: a phone on HTTP/1.1 cannot tell a dead connection from
slow inference, so nodes send a chunk of padding each second until their first output. HTTP/2 is still served.

The HTTP/1.1 server is ours, around net/http's parser. A parser of our own would save at most the 4 to 10% that profiles give to
`http.ReadRequest`, which is not worth a second parser on a public port. Remembering each distinct head's result saves as much. Even so, `ReadRequest` leaves checks to net/http's server,
and a reading against RFC 9112 found several that we had missed.

## Who writes a chunk

At first the goroutine that read a link wrote all its chunks to phones, and a relay added links only by its rate of requests. A chunk costs 40 to 55 µs ([why](cold-memory.md)), so that
goroutine was full at about 800 streamed answers a second, however many cores the relay had. We saw it when `peak` at 5,000/s was refused with a fifth of the machine idle.

One relay, chat only, on 8 busy cores shared with the phones, 7 s a run. Each cell is p50 / p99 of the added wait in ms, and rows were run in turn with their neighbour:

| Design | 750/s | 750/s | 480/s |
|---|---|---|---|
| The link's goroutine | 11.7 / 56, 41 / 186 | | |
| The same, with a link for each 6,000 chunks a second (`106f793`) | 5.2 / 34, 3.7 / 21 | 4.2 / 50, 4.4 / 36 | 3.7 / 14.6, 5.2 / 42 |
| Middle chunks go to a few writers: **ships** | | 4.7 / 38, 4.1 / 43 | 3.3 / 10.8, 3.3 / 9.6 |

CPU was the same within the noise. More links only raise the ceiling to four cores, and first chunks still wait behind each node's burst.
The price is a hand-off for middle chunks, whose p99 delay at 480/s was 13.8 and 10.2 ms, against 9.2 and 17.8.

## Where the time goes now

In a profile of chat, about a quarter of the relay's time is the kernel sending, a seventh handshakes and a seventh to a fifth
the scheduler. On loopback, sending includes the receiver's half of TCP. A question with no preparation makes up to three requests (view, bundle,
question) where a plain Oblivious HTTP relay makes one, and that is most of why we cost more an answer than nginx does.

## Descriptors

Phones leave connections open, and at 1,000 new ones a second a limit of 20,000 is gone in under half a minute. A short idle time would close
prepared connections, so the relay closes the longest idle only when it runs short.
