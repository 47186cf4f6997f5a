# One lost datagram

## The problem

At 1% loss on a 60 ms link, a warm phone's p99 added wait was 194 to 228 ms. The aims were 160, and 95 for a later turn. [An earlier try](own-quic.md) with more copies gained nothing that one noisy run could show.

So we put the whole phone and the real relay on the simulated clock, and lost each datagram of a question in turn.

| The lost datagram | Cost, ms | Why | Cure | Now |
|---|---|---|---|---|
| The phone's hello, if it had no copy | 145 to 207 | quic-go's first timeout, or a move to TCP | At least one copy, when a user waits | 0 |
| The end of the phone's request or handshake | Up to 312 | No later packet shows the loss, and quic-go's first timeouts are three round trips | The phone sends it twice | 0 |
| The relay's first | 80, or 195 once a reply has spent the limit on amplification | The relay may send no more | A phone that hears a later one first repeats its hello, and the relay answers that at once | 60 to 80 |
| The last of the relay's reply | 90 to 111 | The relay allowed for the phone's 25 ms before an acknowledgement | It skips a packet number there, which a phone must acknowledge at once | 68 |
| Any other | Up to 68 | | | The same |

## The result

`go test ./internal/testkit/world -run OnePercentLoss -v -lossy-questions 3000`, with questions of 3,000 bytes. Each cell is the p99 and the p99.5 of the wait beyond one round trip, in ms.

| Question | Connection | Before | Now |
|---|---|---|---|
| A new chat, unprepared | Kept | 193; 195 | 128; 188 |
| | New | 320; 372 | 128; 188 |
| A later turn | Kept | 90; 90 | 68; 68 |
| | New | 140; 200 | 68; 68 |

The simulation has no time for CPU or for bytes on the link, which we expect to add 10 to 20 ms. The drill has not repeated this on a quiet machine. Released phones get only the relay's cure for a reply's last datagram.

## Options

- **Padding for a repeated handshake** (`handshakeSize` of 2,700) would delay every new connection's request, to help one in a hundred. Repeating the hello on a sign of loss costs the others nothing.
- **Repeating the hello alone** still cost 126 to 140 ms. The relay waited for its timer of 80 ms, and the phone had begun to doubt it after two round trips.
- **A copy of the relay's last datagram** would cost two or three more packets an answer. The skipped number costs none.

We estimate the price at 1 KB of uplink a question, and up to 2 KB more for a later turn on a new connection.
