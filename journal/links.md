# Links in place of HTTP/2

## The problem

A chat answer is 17 chunks of a few hundred bytes, and each crosses a node, a gateway and a relay. On net/http a chunk costs several
goroutine hand-offs, a write and a wake-up at every hop. The plain version was built that way, and it is the baseline.

## Options

`experiments/links` passes 2,000 such answers a second from a source (64 connections, for nodes) through a forwarder (a gateway),
over mutual TLS on loopback. Three runs of 4 s each, in turn, on 32 cores of an AMD EPYC (family 25). A drill that used about four cores ran beside part of them.

| Design | Source, µs an answer | Forwarder | Chunk delay, p50 | p99 |
|---|---|---|---|---|
| HTTP/2, a goroutine and a timer for each answer | 1,008 to 1,065 | 1,724 to 1,794 | 0.4 to 0.5 ms | 5.5 to 30 ms |
| Link, forwarding from the read loop | 450 to 477 | 565 to 599 | 0.3 ms | 2.2 to 3.3 ms |
| And a node's answers tick together | 121 to 129 | 192 to 200 | 0.4 ms | 3.1 to 3.5 ms |
| And later chunks wait 1 ms for company: **ships** | 127 to 129 | 210 to 211 | 1.5 ms | 4.0 to 4.9 ms |

The last row loses here, and we had expected it to win: its timer costs more than the writes it saves, since each read already holds
dozens of chunks. It ships for the large fleet. With 42 gateways and 2,000 nodes a read holds two chunks, and on separate machines packets ran
out before CPU did. That gain is reckoned and was not measured apart. First chunks never wait.

Ticking together changes one thing that a user could see: the second chunk comes sooner than a whole pace after the first. No output
waits longer than before.

## Choices inside it

- **Callbacks, not readers.** Every layer is a codec that is pushed bytes, so the goroutine that reads a frame can open, seal and send
  it. The price is that nothing on that goroutine may block. Writes go to a backlog when the kernel is full, and the rare waits
  (an unknown key, a seat being dialled) move to a goroutine and come back.
- **Soft windows.** A send always succeeds and reports congestion. So there is no queue for each stream, and a forwarder needs two lines
  to pass back-pressure on. The window began at 256 KiB, which the median photo overran, and is now 1 MiB.
- **One state machine at the gateway.** A stock relay's HTTP request is adapted to the same two interfaces, so there is one place that spends a token.
- **Nodes push their state.** Bundles come from the gateway's memory, and a stale key, a dead seat or a full queue costs no spend and no trip.
- **Each relay takes a slice of the gateways.** The first version chose the least busy, which spreads a relay's streams over every link
  and leaves nothing to batch. Feedback from gateways' loads would need no configuration, but streams last seconds and we feared herding. A
  fixed slice cannot herd. Its weakness is that one hot relay makes one or two gateways hot, so relays now [leave a slow one](spill.md).

## Not built

**Forwarding while the token is spent.** The node may not start before the ledger's yes, and that yes makes the same trip from the
gateway that the question would. Only the node's decapsulation would be hidden, which is about 30 µs, for one more write and wake-up on each side.

## Silence

A failure that hits a third of the traffic for 50 ms is 0.03% of a minute, so the p99 does not need fast time-outs. It needs cheap wrong
guesses. Hence three stages: avoiding a gateway is free and comes after about 40 ms; sending again may cost a token and comes after
300 ms; cutting streams costs answers and comes after 1.5 s. Sending again first came after 150 ms. On a machine starved of CPU, one run then
wasted 1,870 tokens on 32,591 questions. A starved machine can still trigger it at 300 ms.

Left: a question that a gateway had read before it froze waits the full 1.5 s. In a fault drill on a busy machine the worst five seconds
of a gateway's pause had a p99 of 3.6 s.

## The slowest photos

On separate machines with 60,000-byte packets, the slowest photos all took about 240 ms, which smells of TCP's 200 ms timers. On loopback
with that packet size, 600 uploads of 500 KB on new connections closed the receive window 1,228 times, and not once with a larger first
buffer. Listeners now start with one, and links resend after 25 ms. The stall itself did not show on loopback, so neither change is proved to be
its cure. BBR, which those hosts use, also shrinks its window for 200 ms every 10 s, and was not tested.
