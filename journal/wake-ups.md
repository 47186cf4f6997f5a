# Paying for wake-ups

## The problem

With forwarding down to a few microseconds a chunk, profiles showed the Go runtime: 16% of a relay's time in `futex`, waking threads for idle
processors, and 21% of a node's in the runtime's monitor thread, which any ordinary system call wakes from its sleep.

## What was tried

**Raw system calls on sockets.** They never block, so the scheduler need not be told. The monitor thread stayed awake in nodes all the same.
The cause was the drill's engine, which read clocks, set timers and wrote notes, and whose wake-ups were billed to the node. With those made raw too,
the monitor thread's share fell from 21% to 4%. Part of the drop from the baseline's node figure is therefore the drill's own.

**Fewer processors, and a floor under the heap** (now package `economy`). On 32 cores of an AMD EPYC (family 25), in µs an answer:

| Load | Setting | Relay | Gateway | p50 added wait | p99 |
|---|---|---|---|---|---|
| Chat, 600/s, three runs in turn, quiet host | Go's defaults | 1,519 to 1,551 | 1,071 to 1,088 | 6.7 to 6.9 ms | 24 to 25 ms |
| | Following the load, at least 2 | 1,403 to 1,462 | 999 to 1,063 | 6.9 to 7.4 ms | 25 to 28 ms |
| Short, 3,000/s, one run each, busy host | Go's defaults | 420 | 633 | 9.7 ms | 48 ms |
| | Following the load, at least 1 | 331 | 581 | 8.7 ms | 34 ms |
| | Always 2 | 323 | 522 | 7.4 ms | 18 ms |
| Chat, 1,200/s, one run each, busy host | 32 processors, with the floor | 1,666 | 1,488 | 9.8 ms | 80 ms |
| | Following the load, at least 1 | 1,409 | 1,014 | 8.7 ms | 72 ms |
| | Always 2 | 1,393 | 1,160 | 8.5 ms | 34 ms |

On a quiet, lightly loaded machine it saves 5% and costs about 0.3 ms at the median. On a busy one it saves a fifth, and the tail looks better too, though
those are single runs on a host whose noise also moved the load generator. We guessed that one processor would be cheapest by far. It was hardly cheaper
than two. Platforms got dearer with it (435 to 448 against 367 to 381), so at first only relays and gateways used it.
That verdict on one processor came from a busy host, where every late timer brought the others back. [Measured again](server-cpu.md), one is cheaper, and ships.

**Reusing a node's goroutines.** Growing each new goroutine's stack was 5 to 8% of a node's time. Reuse alone did not remove that, probably because every collection
shrank the stacks again, so nodes have a small floor under their heap too. The two together were not measured apart.

## What is left

Kernel networking, and on processors without AVX-512 IFMA the X25519 operation, which is then over a quarter of a gateway's time on short questions.
Each read is followed by one that finds nothing, worth about 2%. Avoiding it safely would mean leaving Go's poller.
