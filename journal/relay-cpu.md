# What the relay costs, with QUIC

## The problem

The relay is about half of the fabric's CPU, and the aim was 0.8 of release 65151fa. [QUIC](quic.md) pulls the other way. **We missed that aim:** on a phone's mix of questions
the relay now takes 1.75 times the release's CPU, and with QUIC off it takes the same as before.

## Method

`experiments/firsthop`, over loopback on an 8-core guest, with a scripted gateway. The mix is `mobile.json`'s: half prepared, 70% with no connection, 12% with no ticket, and about 20 chunks
an answer. About four questions in ten then use QUIC. The host's speed drifts by a factor of 1.6 between minutes, so every comparison is of relays that ran at the same time. Figures are µs a question.

| At 400 a second | Release | Now | Ratio |
|---|---|---|---|
| As shipped | 1,669; 1,788; 1,772 | 3,066; 3,053; 3,101 | 1.84; 1.71; 1.75 |
| With QUIC off | 1,809; 1,878; 1,823 | 1,843; 1,882; 1,806 | 1.02; 1.00; 0.99 |

With QUIC off, the view's own request is saved, and that is spent on the parser and on growing stacks.

| One new chat, before the handover was built | TCP | QUIC |
|---|---|---|
| One chunk | 1,088 | 2,179 |
| Each further chunk | 34 | 100 |
| A 300 KB photo, one chunk, at 100 a second | 2,719 | 8,186 |

Over TCP the kernel takes the phone's acknowledgement. Over QUIC a chunk passes through three goroutines and its acknowledgement through two, on memory that has gone cold.
The profile is flat: quic-go's loops, its packets and its handshakes are a third of it, and the scheduler with its monitor thread a sixth.

## What we tried

| Change | Gain by itself | Kept |
|---|---|---|
| **Hand a lasting answer over to TCP** | 3,203 → 2,577 and 3,199 → 2,691, or 16 to 20%, and a quarter of the memory. That includes P-256 for a known relay | Yes |
| UDP by raw system calls, which leave the monitor thread asleep | 2,713 → 2,749 and 2,732 → 2,593: 0 to 5%. Accepting and closing TCP connections wakes it anyway | No |
| Fewer acknowledgements | quic-go 0.67 has no ACK_FREQUENCY. Not tried | |
| Several UDP sockets with `SO_REUSEPORT` | Not built. The one reader and the accepting goroutine are 6% of the profile, so they should fill a core only when the relay fills sixteen | |

We expected the handover to break even only at twelve chunks, since it pays for a second handshake, and nearly left it out. It also frees the QUIC connection's memory after
a fraction of a second in place of 13, and leaves a chat a TCP connection for its next turn, which this mix does not count.

What remains is the price of quic-go's handshake. Two round trips of a phone's link are worth it, and an operator who disagrees sets `tcp_only`.

## Each hand-written part against net/http

One is kept if it gains a tenth of its role's CPU, or a visible part of the p99. All ran over HTTP/1.1 on TCP, at 500 a second.

| Part | With it | With net/http | Verdict |
|---|---|---|---|
| `relay/front` | 1,285; 1,232, and 220 MB | 1,873; 1,796, and 350 MB | **Kept**: net/http costs 46% more. It now serves QUIC's streams too |
| Its cache of heads | 1,480; 1,378 | 1,476; 1,458 | **Deleted**: 0 to 6%, and it was a way round the parser |
| The phone's HTTP/1.1 client | 1,988; 2,497 | 2,255; 2,818 | **Kept**, inside `phone/transport`: net/http costs a simulated phone 13% more. The real reason is that `http.Transport` cannot say whether it has a connection, open one ahead, or send one request behind another. Package `http1` is gone |

## Past saturation

One relay on one core, which carries about 520 a second. Phones do not retry here.

| Admission | Offered | Answered, as a share of that capacity | 99% of refusals within |
|---|---|---|---|
| Each QUIC datagram draws | 1.5; 2.3; 3.8 times | 85%; 67%; 59% | 5 s |
| A refusal stands for its socket | 1.7; 2.7 times | 108%; 95% | 1.3 s |

quic-go asks for admission once for each datagram of a first flight. A phone gave up at the first refusal while its second datagram was being admitted, so the relay spent its handshakes on phones
that had gone. Remembering refusals mended that here, but not `surge.json`, where real clients retry and the whole fabric has two cores. There the relay was paying double for speed that nobody got.
**So a relay that is short of CPU now refuses all QUIC, and admits only over TCP.** That needs no memory of refusals, and is what a browser does when QUIC is refused.

| `surge.json`, one run each on the same 8-core guest | Answered | Errors from 45 s | Verdict |
|---|---|---|---|
| Release 65151fa | 25,658 | 0 | Passed |
| QUIC admitted like TCP | 14,899 | 13% | Failed |
| QUIC shed first | 19,950 | 2.1% | **Failed** |

In both failures the generator was 6 s late or more. At a flat 150 a second an answer cost the fabric 7.1 ms in the release and 10.3 ms now, of which the relay's share rose by 1.4 ms and the node's by 1.1.
So the same two cores have less to spare for the backlog.

The private TLS alert is gone. A relay that has CPU to spare, because the queue is at its gateways, makes the handshake and answers 503 with the true wait. One that has none
resets the connection, which cannot carry a wait, so the client must lengthen its own.

## Uploads under a cap on memory

Against a gateway that reads about 150 MB a second, over QUIC, in a control group of 512 MiB.

| At once | Answered | The relay's peak |
|---|---|---|
| 200 of 2 MiB | All | 332 MB |
| 64 of 32 MiB | All | 277 MB |
| 1,000 of 2 MiB | 257, and 743 refused with a 503 | 338 MB |

Without a cap, and with a window of 512 KiB, the first took 554 MB, since a relay lets garbage grow to twice what is live. The window is now 256 KiB, and the collector knows of the cap.
A review then found that a head alone held 119 KiB, on its stated length, and that one phone could open 32 on each connection. Memory is now taken as bytes come, and only 2,048 requests may be unfinished.
Over TCP the waiting bytes are the kernel's, and the same three took 219, 162 (with 16 MB each) and 274 MB with no cap.
