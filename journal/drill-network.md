# A network for the drill, without netem

## Problem

The workloads put zones 1 ms apart, cut one off in one or both directions, and take a machine's power without closing its
connections. The latency target is 5 ms, so an error of a few hundred microseconds matters. The product may carry no hook
for any of it, and the kernel at hand has neither netem nor fq (its config lists only HTB, TBF and FIFO).

## Options

| Option | Why not, or why |
|---|---|
| A dialer hook in the servers | Test code in the product. It could not lose packets, only stall streams |
| A TCP proxy on each link | The proxy acknowledges for the dead peer, so the sender's kernel never sees the loss. One-way loss is impossible. With 2,000 nodes it needs 2,000 listeners |
| A namespace for each zone | Gives delay and partitions, but cannot silence one machine of a zone |
| **A namespace for each machine, joined by a routing hub** | Chosen. Every fault is one routing rule |

Only the last was built. The others fail on what they can express, not on speed.

The drill runs itself again in a new network namespace, which becomes the hub and holds the devices. So the load
generator needs no special dialer, a drill can send nothing to the host's network, and everything vanishes when it dies.

- **Partition**: a blackhole rule from one zone's prefix to the others'. A forwarded packet that hits one is dropped with no ICMP error.
- **Power loss**: a blackhole rule *inside* the machine, so that even its kernel's resets are lost. The first idea was
  a rule in the hub, but the hub's own sockets then fail at once with EINVAL, which no real phone would see.
- **Frozen keys**: a blackhole between the machine and the log.
- **Delay**: traffic between zones is routed into a TUN device, and a separate process writes each packet back later.
  The MTU is 65,000 and checksums are left to an offload that never happens, so a packet costs one read and one write.

## Precision

`go test ./internal/drill/rig/network -bench .` on a 32-core guest, 200-byte echoes:

| | p50 | p99 |
|---|---|---|
| Same zone, three runs | 62 to 67 µs | 167 to 190 µs |
| 1 ms away, three runs | 1,216 to 1,258 µs | 1,408 to 1,519 µs |
| 1 ms away, first version, one run | 1,287 µs | 1,463 µs |

The guest was busy, so the three runs had real-time priority. A round trip is 150 to 190 µs too long: a wake-up in a
virtual machine takes tens of microseconds, and each crossing has three. The line allows 50 µs a crossing for that. It
could allow more, but would then be too short on bare metal, and an error should not flatter the system.

A wrong guess: that napping 50 µs at a time while packets are held would be cheap. Health checks alone keep the line
from ever being empty, and at 60 questions a second its three threads took 45 to 70% of a core. It now sleeps until the next
packet unless it holds six or more, and takes about 65% of a core at 1,200 questions a second.

Those naps were later a sixth of all the machine's context switches, and the runtime's monitor thread, woken by each, took an eighth of the line's time.
A busy line now naps for 100 µs, allows a whole nap for it, and makes raw system calls. At 600 questions a second it takes 600 to 700 µs an answer, where it took 850 to 960.
`BenchmarkBusyRoundTrip` shows that it got no shorter. Three runs in turn, in µs:

| A round trip to a zone 1 ms away | Least | p50 | p99 |
|---|---|---|---|
| Naps of 50 µs | 1,091, 1,022, 1,081 | 1,370, 1,281, 1,312 | 1,806, 1,555, 1,768 |
| Naps of 100 µs | 1,085, 1,007, 1,040 | 1,398, 1,327, 1,352 | 1,723, 1,595, 1,771 |

At 4,000 questions a second, two thirds of the line's time is the kernel's forwarding and receiving of what it writes.

## What it does not model

Loss, jitter and bandwidth between zones. The receive half of TCP for a packet between zones runs in the delay line's
thread, so it is missing from the servers' CPU figures, for the baseline and later versions alike.
