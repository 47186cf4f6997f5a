# A host that is too slow for its dials

## The problem

On `caefd552`, 90 gateways and 10,000 nodes started together, 123 nodes to a host. Three slow hosts of 81 stayed out of reach for over 100 s with no load, and were busy all that time. The others had all their links after 24 s. No trace exists, so what follows is from the simulation, and **no real host has run the cure.**

There, six gateways start together, and one host of three passes few packets. Its 100 seats need 600 links, which take about 150 packets a second when idle. The model counts no acknowledgements, drops nothing, and has no limit of CPU.

## The causes

We guessed at one, and found four. Each sent packets at a rate that did not follow the host's answers.

| Cause | Cure |
|---|---|
| Dials ran out of time together after 2 s. The controller doubts every ready seat that a gateway lacks, which cancelled the pause before the next dial | Such dials wait in a line for their host, eight at a time, and get 6 s more for the handshake |
| Seats that went live stayed in doubt, and were probed four times a second. A lost link's dial was hurried with a SYN each 250 ms | Probes are 32 round trips apart, and nothing is hurried on a way that is slower than that SYN's time |
| Late probes brought repeats, checks of the route and roll calls of all links. The queue then passed 2 s, and the links were closed | A link that has had a round trip of 100 ms gets none of those for some seconds, and lasts 8 s while idle |
| A new link was pinged each second until it had four samples of distance, though only one ping at a time is timed | It is pinged only once the last has been answered |

## The runs

Cells give the links in reach at the end, of 600. Each row adds to the one above. The first four are one run of 44 s each, and the others two of 60 s.

| Packets a second | 450 | 600 | 900 |
|---|---|---|---|
| Before | 0 | 0 | 6 |
| The line, slower probes and no repeats, by a link's last round trip | 195 | 234 | 600 |
| By its worst recent one, and idle links last longer | 218 | 300 | 537 |
| The same with a line of four | 145 | 385 | 532 |
| A line of eight, and slow links bring no roll call | 429, 441 | 600, 288 | 600, 600 |
| **One ping of distance at a time** | 600 after 40 s | 600 after 24 s | 600 after 16 s |

The line alone got up to 226 links, and lost them again. In that run the platform's polls of its own nodes also waited in the simulated queue, which no network card would cause. The simulation now lets a machine's own packets pass.
We blamed the doubts for the relapse, and then the repeats. A count of pings by their callers showed that most were roll calls.

A wait that doubles after each failure was not built. It must guess the host's speed, and it delays a zone that has returned. The line delays nothing once dials end quickly. A host of 60 seats was in reach 0.2 s after a cut of 5 s, and 1.1 s after one of 22 s, with the cure and without.

## What is left

- At 300 packets a second, twice the idle need, the links in reach swing between 160 and 450. One run at 450 lost most of them again 20 s after it was complete, and ended there.
- The line goes by the host in a seat's address. Nodes that each have an address of their own, behind one slow uplink, get only the other three cures.
- An idle link that was lately slow is left out of roll calls. If a firewall drops it then, a request or its idle probe finds that.

## A second look at the links' other changes

| Trial | Result |
|---|---|
| 200 answers in pairs lose 60 ms of datagrams, about 65 in all, just after a queue | All are whole. The longest silence was 350 to 400 ms, after which a phone resumes. We take it that a burst of loss passes for a stall, and gets its 100 ms on top of the grace that the queue left |
| A firewall drops every connection between servers, three times | No life of the ledger ends, and a new phone has its tokens and its answer within 1.3 s. The story first failed because the simulated firewall also dropped a platform's pipes to its own nodes |
