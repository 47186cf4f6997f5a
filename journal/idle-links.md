# A gateway of 10,000 nodes

## The problem

A gateway has a link to every node. With 10,000, an idle one took 0.17 cores, and one that had lost a zone 0.69. In the profile, 60% of the idle time went to walks over all links:
the watcher's 20 a second, the report's 12, the distances' and the directory's. Each step was a cache miss. In a cut, 43% went to dials and 23% to a census that was taken 60 times a second while any link was overdue.

Relays may not choose a gateway by seat, and a gateway may not dial on demand, since the route or the delay would show the seat. So the mesh stays, and its idle links must cost next to nothing.

## The roofline

These costs are from the profiles, on an EPYC guest. On loopback a write also pays for its receiver's part of the kernel.

| Work | Each | How often | The least |
|---|---|---|---|
| An idle ping: a write, a read and a wake-up | 45 µs | 1,000 a second at 10 s; 400 at 25 s | 0.045 cores; 0.018 |
| A dial that hangs | 130 to 190 µs | As often as we like | 0.1 cores at 650 a second |
| An answer's two X25519 and its token | 60 µs | | |
| Its writes: the question, two spends, its share of the relay's | 19 µs | About 3.5 | 65 µs |
| Its 15 chunks: read, open, seal twice, from cold memory | 8 µs | 15 | 120 µs |
| Its reads of links, and parsing | | | 60 µs |

So an answer's floor is about 300 µs with this protocol, and an idle gateway's is its pings.

## What each change gains

`experiments/pacing` with 10,000 thin nodes, one gateway on two cores, and 1,250 questions a second. Each row is one run on a busy machine, and adds to the row above.

| | Idle, cores | An answer, µs | A third of the nodes lost, cores |
|---|---|---|---|
| `3c689641` | 0.166 | 466 | 0.690 |
| Idle links rest, the census and distances follow events, idle pings are bounded, and dials that hang share a queue | 0.067 | 427 | 0.205 |
| The rechecks of certificates share wake-ups | 0.046 | 431 | 0.180 |
| The same, with `ping-with-request.patch`, which touches neither the first column nor the last | 0.054 | 457 | 0.206 |
| Without that patch, and with the [changes for a zone cut](sittings.md): **ships** | 0.049 | 426 | 0.200 |

The fourth row shows the noise: about a sixth. An earlier study had 0.18, 572 and 0.76 for the first. Three more runs in turn gave 413 µs for what ships, 589 for `3c689641`, and 456.
The rig's p99 wait was 34 and 31 ms for `3c689641`, and 102, 32 and 56 for what ships. The two middle builds had 441 and 838 while tests ran on the same cores. The rig shares its cores with 10,000 nodes, and we did not trace that spread.

| Part of the second row | Was, of the profile | What it does now |
|---|---|---|
| The watcher | 0.057 cores idle, beside its writes | A link with no stream and no ping outstanding rests, and has one alarm for its idle ping. The reader notes the tick at which it was heard, so its times are what they were |
| The report, the census and the table of seats | 0.036 idle; 0.18 in a cut | Each change of a seat moves one tally. The table is gone through only for a new manifest or address |
| The distances | 0.010 | A histogram of round trips, and a queue of the links whose samples are due |
| Idle pings | 1,150 a second | Above 4,000 links they get rarer in proportion. Nodes ping after 15 to 45 s themselves, so rarer ones would only move the cost |
| Dials | 0.29 in a cut | Seats whose last dial hung have four turns, and hurried dials 64. While dials hang that bounds their rate. Once the zone is back each ends at once, so the queue is also the news that it is back |

We had not seen the rechecks. Each link had a timer of 15 s, and 667 wake-ups a second were a third of what was left.

Two walks remain. A roll call lists the links, at most once a second and only while probes are late, and [pings them all](sittings.md#the-zone-cut-on-one-machine) if some prove silent. That is how a lost zone's idle links are found before questions meet them. A scrape of the metrics reads every seat twice.

## Packets and wake-ups

An answer takes 15 datagrams, and about 15 TCP segments on all of a gateway's links, acknowledgements included. The gateway wakes about twice for it, and so does a thin node, which shares its timers.
With 10,000 nodes most questions find their link idle, and the watcher then pings it at its next tick. That is a write, a read and three packets, and 9% of the profile.

`ping-with-request.patch` sends that ping in the request's own write. In its one run it saved 2,300 of 24,200 segments a second and no CPU, and the gateway woke 2.5 times an answer in place of 2.1, since the pongs no longer came together. It is not shipped.

The datagrams are the pace, which is a promise to users. Two answers share one only if they share a node, a gateway and a tick, which at this size almost none do. So fewer, larger gateways are the lever that is left: a fleet of 24 has a node's streams on 24 links, not 200.

## How to repeat it

    cd experiments && go test -c -o /tmp/pacing.test ./pacing
    sudo unshare --net sh -c 'ip link set lo up; /tmp/pacing.test -test.run ^$ -test.bench Streams -test.benchtime 1x \
        -blindlot ../bin/blindlot -nodes 10000 -thin 2500 -idle 15s -rates 1250 -cut'
