# The gateway on loops

## The problem

The gateway of `68e117b` took about 680 µs an answer with 2,000 links, and a prototype on one loop took 280 to 310. Its `request` had 44 fields under two locks.
A relay could still time two things that depend on the seat. And [the outbox](gateway-writes.md) had made large uploads slower, and a flood of them twice as large in memory.

The targets were 0.45 of that CPU, twice the questions a core, and a p99 of 3 to 6 ms. **We reached 0.75, about 1.5 times, and 6 to 7 ms.**

## Several loops that share links

The prototype had one loop, which owned every link. A real gateway cannot have a link to each node for each core.

| Option | Verdict |
|---|---|
| Each node's link belongs to one loop, and requests cross by mailboxes | Not built. A relay could flood one loop and see whose answers slow down, which gives the seat modulo the loops |
| A thread for each core, asleep in its own `epoll` | Not built. It needs a second path for macOS and for the simulated network, and at a low load each event wakes a cold core. The prototype lost only 10 µs by sleeping in Go's poller |
| **A loop is a turn that any goroutine may take** | Shipped |

A relay's reader takes its loop's turn. The ledger's reader takes it only if it is free, and otherwise leaves the verdict for whoever has it. So on an idle loop a question reaches its node with no hand-off.
A node's reader only copies bytes to the loop's inbox, since none may leave before a tick. Every loop writes to any link, under that link's short lock. One timer serves all loops.

A link still has a goroutine. Links move between loops by their load, and use only as many loops as there are processors at work, since a fixed assignment puts two of a relay's four links on one of eight loops more often than not.

Datagrams come to one port. A port for each loop would have needed a range in the firewall, and split a node's datagrams.

## Method

One gateway on three cores has 2,000 links and 2,222 of `peak.json`'s questions a second, with real tokens and ledger replicas, and no relay. Every chunk is checked. Each figure is one run of 7 s.
The host was a 32-core EPYC guest without IFMA, with four such runs at once. It lost about a tenth of its time to other guests in all but the second run of the last five rows, so most tails are noise.

| Each row adds to the one above | µs an answer | p99 first byte, ms |
|---|---|---|
| `68e117b` | 850, 859, 769 | 60, 443, 37 |
| The outbox | 833, 872, 797 | 32, 429, 30 |
| Our own key schedule | 784, 780, 692 | 29, 151, 9.0 |
| [The collector](collector.md) | 837, 779, 726 | 42, 144, 28 |
| Loops | 815, 711, 869 | 55, 36, 32 |
| Datagrams | 679, 661, 713 | 8.7, 6.9, 152 |
| Buffers pooled by size, and seats counted only after a change | 664, 604, 688 | 11, 5.9, 123 |
| **One table of streams, and a pass that fetches a tick's requests** | **617, 581, 674** | **6.7, 5.7, 118** |
| *That, on huge pages (not kept)* | 610, 558, 626 | 6.1, 9.3, 101 |
| *That, on one processor* | 472, 442, 382 | 2,189; 339; 16 |

The key schedule alone takes an exchange from 27 to 32 µs down to 20 to 22, and from 146 allocations to 16. Side by side on a Xeon it took a gateway from 738, 722 and 746 µs to 636, 612 and 626.

| In the drill: `peak.json` at 2,400 a second on 80 nodes, three gateways | Gateway's µs an answer |
|---|---|
| `68e117b` | 1,103; 1,212; 1,141 |
| **This gateway,** with a ledger client that asks two replicas first | **865, 871, 878** |
| Adding a processor at 75% busy, not 50% (not kept) | 834, 809, 702 |

The relay was halfway through its own rebuild in those runs, and its queue hid any change in the wait. So the governor stays [as it was chosen](roofline.md).

On one core, with 200 links, `68e117b` fell behind at 3,000 a second on the EPYC (322, 335 and 320 µs). On the Xeon it just held 3,300 (289 µs). There this gateway held 4,400 (204 µs) and fell behind at 5,400 (188 µs), in one run each.

An open answer holds about 2 KB, and held about 8. That is the growth of the largest live heap from 400 to 2,000 questions a second, in one run each.

## The floor

A profile on the Xeon, at 800 a second and 438 µs, before the last two changes:

| Part | µs an answer |
|---|---|
| Two X25519, the token, key schedules, opening and sealing | 85 |
| About seven writes to sockets. On loopback the sender pays for delivery | 82 |
| Reads from sockets | 30 |
| Sleeping and waking | 49 |
| The rest, of which a third is finding a chunk's stream and request in cold memory | 192 |

The first three rows are what the protocol costs at that load, so the floor is about 200 µs, and we are at twice that. The prototype took 301 beside it, and `68e117b` 559. So at this load even the prototype misses 0.45.

## Wrong guesses

- **That the loop is most of the gain.** By itself it gained nothing. The prototype's gain came with running on one thread that is nearly always busy, so that events share wake-ups and writes.
  This gateway on one processor also takes half of `68e117b`'s CPU, but then has no room for a burst. Spreading the same load over three costs 150 to 290 µs an answer, and is what remains to be won.
- That periodic work is free. Reading 2,000 links for the notice to relays was 4% of the CPU.
- That an answer's end needs no care with datagrams. It takes the link, and can overtake a datagram that waits in the socket. So such a piece now has the socket read before the next tick.
- The rig reported tokens as paid twice in overload. It counted every answered copy, even if the original had been overtaken and refused. With both required it found none, in one overloaded run.

## Leaks

| Leak | Options | Chosen |
|---|---|---|
| A part is read faster if its seat is down | Delaying the reply leaves a ping or a bundle to be timed behind the upload. Forwarding on another goroutine still shares the processor | Open it all the same, and write as many zeros to another node. Released nodes ignore them |
| A first output shows the distance to its seat | The 10 ms grid adds 5 ms to everyone | Time each link, and hold a near seat's output by the difference. The far seats, which set the p99, wait no longer |

The first is tested by the bytes written. It was later timed on loopback, with two runs of 800 parts of 1.9 MB, each for a live seat or an unknown one at random.
The median upload took 4.15 and 4.52 ms for the live seat, and 4.40 and 4.85 for the other. So the zeros cost a little more than the real thing: of two parts, the one that went nowhere was slower 55 to 56% of the time.
A relay gets four tries at each gateway. That remainder is open.
The script `upload-shows-a-dead-seat` times a ping behind each upload, with the whole fleet on two cores. There the bias has the other sign. In two runs of 2,000 pairs, the part that went nowhere was slower 46.9 and 45.1% of the time, against 49.7% in the control.
Only the second run exceeded the script's limit of three standard errors. An earlier form, without pairs, gave 45.8% and a control of 52.2%.

We then guessed that the bias came from the zeros, which stay in the processor's cache. `experiments/leaks/real-padding.patch` writes the upload's own sealed bytes to the other node instead.
With 800 pairs, one run each and two cores a fleet on a busy machine, the part that went nowhere was slower 42.6% of the time with zeros, and 42.1% with the patch. The standard error is 1.8%, and no control was run. The medians differed by 0.7 and 0.9 ms, of about 8.
So the guess was wrong, and the patch was not kept. The next suspect is that a node stores a real part and skips padding, which the gateway feels through shared cores or through the link's credit. That has not been tested.

The second leaves out the farthest twentieth, or one slow node would delay the fleet, and seats over 10 ms away.
`gateway.TestKnownIssueAFirstOutputShowsASeatThatIsFarBeyondTheOthers` shows that.

`experiments/leaks/wait-for-the-farthest.patch` leaves no seat out. On the simulated clock, with three seats beside the gateway and one far away, first outputs took, in ms:

| The far seat's round trip | Near seats, and the far one | With the patch |
|---|---|---|
| 8.2 | 9, 9 | 9, 9 |
| 12.2 | 0, 13 | 13, 13 |
| 40.2 | 0, 41 | 41, 41 |

It hides the seat, and hands any one node the delay of every first output at its gateways, since a node chooses when it answers a ping. So it was not kept. A far seat's first output cannot come before its round trip, which leaves three choices: all wait as long, that seat shows, or it does not serve.
The third, refusing seats over 10 ms away, was not built. A gateway would then count a sound seat as down whenever its route or its load adds 10 ms to eight pings, and each question there would pay a redraw. Fleets with such sites, which work today, would stop.
It would be safe as a rule of the controller, which takes a seat out by a drain, once gateways report their round trips.

## Uploads

The outbox held every 256 KiB for 20 ms. Now an upload has a share of each 20 ms, which shrinks while all uploads together are large. Neither depends on a seat. `BenchmarkUploads` in `e2e`, one run each:

| Gateway | 3 MB through a relay, median of 20, ms | Peak under 200 uploads of 4 MiB, MiB |
|---|---|---|
| `68e117b` | 32 | 150 |
| The outbox | 74 | 277 |
| Shares | 45 | 219 |
| **And a link's backlog in pooled blocks** | **47** | **142** |

A megabyte that waits for a node now takes a megabyte. The 15 ms that remain are paid only by an upload that is faster than 50 MB a second. A larger share would let each upload put more into the link of a node that is behind.
