# Cheaper light phones

## The problem

A [light phone](drill-loop.md) cost about 1,900 µs an answer on `peak.json`, more than any role of the fabric. At 60,000 questions a second each 100 µs is six busy cores. The aim was 800, **and it was missed: it costs about 1,050.**

A third of the profile was system calls, nearly all for one datagram each. The rest was flat, and its hottest lines were first loads from an object: a chunk comes every 150 ms, and by then no cache holds its connection.
Each chunk made two such cold visits, one to read it and one 25 ms later to acknowledge it.

By estimate the floor is about 250 µs: 43 datagrams sent and 25 received, the keys of one handshake, and sealing and hashing 15 KB. We are four times that.

## What we tried

Figures in this table are single runs on eight cores that other work kept full. Only the rows marked "side by side" are fair pairs.

| Change | Gain | Kept |
|---|---|---|
| One UDP socket for each relay, with connection IDs, `sendmmsg` and `recvmmsg`. A chunk is read when its acknowledgement is due. An answer is opened 16 chunks at a time | Together, 1,591 to 1,288 µs at 300 a second, side by side. By the profiles, receiving went from 90 to 22, timers from 320 to 90, and opening chunks from 165 to 70 | Yes |
| The light TLS for issuers too, key derivation with no allocation, one copy less of each request, and only the view kept of a closed phone | Not measured alone. About 6% of the profile | Yes |
| UDP segmentation for runs of one size | Sending went from 318 to 255 µs in runs one after the other. A pair that starved showed no gain | Yes |
| Acknowledgements of three ranges, and 200 ms of slack | From 60 datagrams sent for each answer to 43, by the first alone. Sending went from 275 to 184 µs | Yes |
| Tokens with no blinding and no check | Not measured. Fetching tokens was 40 to 60 µs of the profile, with IFMA | Yes |
| A round every 6 ms, in place of 2 | 1,010 to 984 µs, side by side | No: it bunches the load |
| Minting tokens beforehand | Not built. 25 million are 9 GB, and the issuers would need a second load | No |

**Wrong guesses.** We expected the first row to reach 870. Batching a send saves only the system call's entry: on one machine the sender also pays for delivery, and for waking the relay.
We then guessed that cold code was a fixed fifth of a core, which longer rounds would spread. They gained 3%.

**The worst cost was drift.** The relay began to skip packet numbers, and the phone to send each datagram of over 48 bytes twice. A light phone listed every gap in each acknowledgement, where quic-go forgets old ones. So half of them grew past 48 bytes and went twice.
Every test passed. We saw it only in a histogram of sizes, whose counts were all even.

What is left: sending 180 µs, allocation and collection 130, the phone's state machine and formats 280, and QUIC. Going further needs a phone that no longer runs the client's core.

## On a quiet machine

Three alternating runs of each commit, on 32 cores, with four drills at once on eight cores each: `peak.json` cut to 20 s, 30 nodes, `--probes 0.01`. `5fbbe72e` is before, and `66573e3a` after, with tokens still blinded.
The host stole much time in each first run. The fabric also changed between the two commits.

| µs an answer | Before | After |
|---|---|---|
| 500 a second in one process: the whole generator, with probes and control | 2,538, 2,248, 2,311 | 1,922, 1,646, 1,490 |
| Its light phones alone | Not reported then | 1,397, 1,258, 1,140 |
| 900 a second in one process: the whole generator | Timed out, 2,376, 2,533 | 1,690, 1,319, 1,257 |
| Its light phones alone | Not reported then | 1,231, 1,077, 1,031 |
| Questions failed, of 17,358, with the generator 10 s or more late | Timed out, 5,555, 6,516 | 4,437, 0, 0 |
| A third photos, 600 a second: the whole generator. None failed | 3,835, 3,920, 3,979 | 3,213, 3,053, 2,796 |

| After, at 500 a second | Light | Real | Ratio |
|---|---|---|---|
| The fabric, µs an answer | 5,611, 4,371, 4,083 | 4,605, 4,646, 4,455 | 1.22, 0.94, 0.92 |
| The relay alone | 1,336, 1,101, 1,025 | 1,168, 1,396, 1,357 | 1.14, **0.79, 0.76** |
| Datagrams and segments received, thousands | 1,967, 1,955, 1,962 | 2,183, 2,090, 2,059 | 0.90, 0.94, 0.95 |

In the first pair the real phones failed 535 questions. In the others, nodes, gateways, issuers and ledgers were within 3%.
**A relay is flattered.** Before, its ratio was 0.88 and 0.89. We think that it wakes less often for datagrams that come in batches, and that delivery to one warm socket is cheaper. Real phones also opened three to four times as many TCP connections, and we did not find why.
Packets were counted with `nstat`, since an interface counts a segmented run as one.

`overlapping-faults.json` at `small` ran side by side once, before the last four rows of the first table:

| | Light | Real |
|---|---|---|
| The fabric, and the relay, µs | 12,544, 2,704 | 12,593, 2,833 |
| Failed questions, on a starved machine | 8 | 9 |
| Interrupted answers | 70 | 76 |
| Resumes | **1,523** | 1,756 |

A process is now sized by a sum: 650 µs a question, 8 ns a byte and 15 µs a chunk, up to 70% of a core. Those fit `peak.json` and the runs of [growth](growth.md).

## A starved process

A late loop took its own delay for a server's silence. Light phones now go by a clock that advances at most 12 ms in a round. On a link with no loss they also promise their acknowledgements 200 ms later than they send them, so a relay does not probe a process that lags.
A question that is prepared starts before any new work, so few handshakes are wasted.

We stopped the light process for 180 ms in each 220, at 100 questions a second. The three ran at once.

| | Answered | Shed | Resumes | The fabric, µs an answer | Packets a second |
|---|---|---|---|---|---|
| Now, never stopped | 2,726 | 0 | 0 | 8,452 | 20,638 |
| Now | 2,727 | 0 | 38 | 8,418 | 18,855 |
| Before, with the fabric of that time | 1,876 | 898 | 0 | 13,451 | 17,461 |

We do not know what caused the 38 resumes.
