# Runs on separate machines

## Problem

The target is 60,000 questions a second on 2,000 nodes. One 32-core machine carries about a tenth of that, and loopback hides what a
network costs. So the drill was [spread over hosts](drill-hosts.md), to see what gives way first and how many machines each role needs.

## The machines

Virtual machines on AMD EPYC with AVX-512 IFMA, joined by user-space tunnels, with packets of up to 60,000 bytes. Any two are 2 to 3 ms apart, where the workloads assume 1.
Each host's packets pass through a single-threaded tunnel on its own cores. Hosts of one size differed in speed by a factor of 1.9, and speeds vary between runs.
**Every figure is from one run.** Where a rate, length or fleet is not that of a workload's own scale, the run used a copy with only its scale or length changed.

The 5 ms target cannot be met on this network at any load: a prepared question makes at least three round trips between hosts, and its median was never under 7.5 ms.

## The first attempt failed

It had 308 hosts, with a role each (`297bdf7`). Shares of the load were equal, and 12 of 90 hosts for phones fell behind, were killed for memory, and lost their histories.
About 290,000 questions failed. The other 78 had no error in 12.6 million, at a warm p99 of 1.9 s in the first minute. A relay took 0.7 cores and its tunnel 1.1.

So load now follows each host's measured speed, the generator bounds its memory, and a dead one is still judged. None died in the runs below.

## Where to put the relays

The workloads give the phone's link no delay, yet the tunnel adds 2 ms to each of up to five round trips, and carries a packet for every chunk.
With **near relays** each host for phones runs a relay that its phones try first. They still fail over to other hosts' relays.

`peak.json` cut to 30 s, 3,000/s, 2,000 nodes, `68cb258`. Phones and relays had the same eight 4-core hosts in each run. Three gateways carried what each would at full scale.

| Layout | Warm text, p99 | All, p50 | Chunk, p99 | Generator late, p99 | Packets a second on those hosts | Relay, µs an answer |
|---|---|---|---|---|---|---|
| Four for phones, four relays | 71 ms | 12.8 ms | 19 ms | 20 ms | 35,000-40,000 | 798 |
| Near relays on all eight | 29 ms | 8.6 ms | 8.0 ms | 1.0 ms | 2,600-3,600 | 1,219 |
| The same, with cubic for BBR | 26 ms | 8.7 ms | 7.1 ms | 1.2 ms | 3,400-3,600 | 1,148 |

Part of the first row's wait is its late generator. A near relay is billed more, probably because there are twice as many and loopback does the receiver's work in the sender's call.
Cubic against BBR is within what one run can tell, so we kept the hosts' BBR. **All later runs have near relays**, unless they say otherwise.

## The full scale

`peak.json` at `full`, `1d9526b`, on 125 hosts and 728 cores, which was all that could be had. 63 of 8 cores each ran phones, a relay and about 32 nodes.
39 gateways, 8 issuers and 6 ledger replicas had 4 cores each, 3 log replicas 2, and 6 hosts for witnesses 1.

**All 126 histories were checked. None of 14,530,192 questions failed, and no promise broke, through all six crashes. The run still failed two rows on waits.**

| Row | Limit | Result |
|---|---|---|
| p99 wait, warm text, first minute | 50 ms; stretch 5 | **140 ms: failed** |
| p99 wait in each 30 s with a crash: gateway, ledger, node, relay, log, issuer | 1,000 ms | 160, 151, 142, **1,225: failed**, 195, 184 |
| Errors in each minute | 1 in 10,000; stretch 1 in 100,000 | 0 |
| Stretch: cold text; warm photo; chunk | 50; 25; 10 ms | 140; 200; 67 ms |
| Stretch: warm text in each minute with crashes | 20 ms | 153, 281, 187 ms |

The median wait was 28.5 ms. The generator was 60 ms late at p99, so these measure it too.

| Role | µs an answer | Busy cores at 60,000/s | Peak memory, in all | Its hosts: median idle, packets a second |
|---|---|---|---|---|
| Relay | 1,103 | 66 | 24.7 GB | 37% (least 20%), 27,000 |
| Node and platform, less inference | 495 | 30 | 61.1 GB | The same hosts |
| Gateway | 472 | 28 | 11.5 GB | 44%, 46,000 |
| Issuer | 127 | 7.6 | 8.1 GB | 64%, 11,000 |
| Ledger | 43 | 2.6 | 1.0 GB | 44%, 41,000 |
| Log and witnesses | 3.4 | 0.2 | 0.15 GB | 91%, 1,400 |
| **Fabric** | **2,243** | **135** | | |
| Simulated phones | 2,435 | 146 | | The relays' hosts |

**The bottleneck is the hosts that phones, relays and nodes shared, and the tunnels.** The fabric's own processes were under a third of the busy cores.
At 3,000/s, with such hosts 60% idle and the nodes elsewhere, the same row took 29 ms. At 14,000/s for 30 s, with them 40% idle, it took 52 ms (`106f793`).
No run on a plain network has confirmed this reading.

**The relay's crash shows the price of near relays.** For 20 s one host's phones had to use the tunnel. It went from 28,000 packets a second to 70,000-118,000, with up to 3,900 resends,
and the host was 3-13% idle. Their median wait was 1.4-1.9 s, and they asked about 2% of all questions. The median host's p99 was 136 ms meanwhile.

Profiles in the rollout at 30,000/s below show no single hot spot. A gateway spent 23% in system calls, and a relay 38%, with 22% in handshakes.
A gateway's packets hardly fall with its load, since at each tick a node writes to nearly every gateway: 30,000-41,000 a second at 1,000 questions, and 40,000-54,000 at 1,540.

## Growth

`short.json` with 2,000 nodes. The first three runs (`ad53fa5`) have hosts in proportion. The last is its `full` scale (`2d43be4`), on the hosts that there were.

| Rate | Hosts for phones, relays and nodes; gateways; issuers; ledger | Questions | Errors | p50, p99 wait | µs an answer | Relay, gateway, node, issuer, ledger | Generator late, p99 |
|---|---|---|---|---|---|---|---|
| 20,000/s | 14; 6; 2; 3 | 784,351 | 0 | 12, 29 ms | 987 | 227, 230, 366, 98, 51 | 1.5 ms |
| 40,000/s | 28; 12; 4; 6 | 1,567,950 | 0 | 12, 23 ms | 872 | 224, 206, 277, 99, 58 | 1.0 ms |
| 60,000/s | 42; 18; 6; 9 | 2,351,705 | 0 | 13, 39 ms | 844 | 225, 207, 249, 99, 57 | 1.1 ms |
| 120,000/s | 42; 21; 8; 9 | 4,702,011 | 0 | 25, 92 ms | 677 | 183, 169, 205, 85, 31 | 8.4 ms |

All passed with no broken promise, and missed the 5 ms stretch row. Each host carried as much at three times the size, for no more CPU an answer.
These are offered rates: no run looked for the point of saturation. One at 30,000/s on 39 hosts also passed, but we disturbed its waits with a speed test.

## A rollout with five million refetches

`rollout.json` with the nodes, devices and refetches of `full`. The first two runs asked fewer questions. The third is the workload unchanged, and **it failed**.

| | 6,000/s, 53 hosts, `26ee82f` | 30,000/s, 89 hosts, `2d43be4` | 60,000/s, 103 hosts, `1d9526b` | Limit |
|---|---|---|---|---|
| Verdict; broken promises | **Failed**; 0 | Passed; 0 | **Failed**; 0 | |
| Questions; failed | 2,411,097; 45,845 | 12,057,087; 0 | 24,113,288; 10,010 | |
| Errors in the worst minute | **13%** | 0 | **0.27%** | 0.01% |
| The rollout took | **335 s** | 257 s | 257 s | 310 s |
| Refetch, p99; mean size | 7.3 ms; 1,925 B | 62 ms; 1,875 B | **Over 1% failed**; 1,851 B | 500 ms |
| Attempts a question; seals to the revoked release | 1.01; 0 | 1.00; 0 | 1.00; 0 | 1.25; 0 |
| Stretch: warm text p99 in the worst minute | 485 ms | 129 ms | 1,825 ms | 20 ms |
| µs an answer, refetches included | 4,349 | 2,809 | 2,300 | |
| Generator late, p99 | 8.8 ms | 15 ms | 64 ms | |

The first run had five platforms, and so zones of 800, 800 and 400 seats. With the largest lost, that is exactly the floor, so the controller
may take down only one seat at a time. The revocation then took out 401 seats that had not moved, and phones refused a fleet below the floor for about 15 s. The generator shed 422 questions in that time.
We read this from the planner's rule and the hosts' traffic. Zones now get equal seats, and the second run kept to time. The planner has [since changed](rollouts.md#uneven-zones).

### The failure at 60,000/s

We wanted 900 cores or more, and had 730, nearly all in hosts of 8. So the layout was not that of the full `peak.json` run. All 168 histories were checked.

| Hosts | Median idle | Packets a second, median (most) |
|---|---|---|
| 60 for phones, a relay and about 33 nodes | 37% | 25,000 (44,000) |
| 24 for a gateway, a relay, and phones at 0.3 of the usual weight | 45% | 64,000 (82,000) |
| 3 issuers, with 20 cores in all | 33% | 40,000 (41,000) |
| 6 ledger replicas of 4 cores | 57% | 36,000 (37,000) |

Ten small hosts ran the log and witnesses. Of 2,300 µs an answer, relays took 1,173, gateways 471, nodes and platforms 456, issuers 156 and the ledger 39.

The rows count 9,688 errors: 9,613 `busy:overloaded` and 75 deadlines. The first minute had 9,558, as the refetches began, and every later minute was within the limit.
246,842 refetches failed. What we saw at the time:

- **All three issuers ran out of open files**, at the hosts' limit of 20,000. Each logged it more than once, between 30 s and 335 s. The `peak.json` run had eight issuers.
  Choosing three by CPU alone was our mistake, though nothing ties it to the errors yet.
- The errors fell on 9 of the 84 hosts for phones, and their relays are neighbours in the list, numbers 21 to 29. Those hosts were 17-30% idle early on, and sent and received
  about twice the usual packets, as when phones leave their near relay. Neighbours suggest something that they share, rather than nine slow hosts.
- Gateways' hosts were unevenly loaded, at 33,000 to 84,000 packets a second in the first minute. The busiest tunnel took 0.96 of the one core that it can use.
- Waits were long before the rollout began. One of the nine hosts had a median of 100-240 ms then, so this layout had little to spare even for steady load.

[A closer reading](spill.md) traced it to one gateway whose tunnel was full, and whose relays would not leave it. [The issuers' files](descriptors.md) were a separate fault.

### The second run at 60,000/s

`a887dd7`, on 110 hosts and 671 cores, which was what we could afford: 63 of 8 cores for phones, relays and nodes, 30 gateways and 5 issuers of 4 cores, and 6 ledger replicas of 3.
**The workload failed again, this time in the generator.** No promise broke, and none of the 24,036,158 questions that were asked failed.

| | All 63 hosts for phones | The 47 whose generator was sound | Limit |
|---|---|---|---|
| Questions; failed | 24,116,389; 80,231, all shed by the generator | 18,042,834; 0 | |
| Errors in the worst minute | **2.3%** in the first, and 0 in the others | 0 | 0.01% |
| Refetches that failed | 5,585 shed, and 1 refused | 0 | |
| Refetch, p99 | **5,485 ms** | 260 ms | 500 ms |
| The rollout took | 257 s | | 310 s |
| Stretch: warm text p99, by minute | 10,002, 371, 332, 389, 392 ms | 408, 349, 342, 383, 389 ms | 20 ms |
| Generator late, p99 | 6,660 ms | 210 ms | |

The second column is no pass: we chose those hosts afterwards, by their memory, and the others sent less than their share for up to a minute.

**The generator's fault.** Free memory fell to 23 GB on 47 hosts. On 16 it fell to 12 GB, at a steady 250 MB a second on the two that we traced, until 20 and 40 s. Fourteen of those 16 shed questions, and no other host did.
To ask for huge pages, the generator allocated its whole future heap, up to 16 GB, at once. Go clears all of an allocation if any part of it was used before, which depends on where earlier garbage lay.
Until that ended, the generator had three processors and no collector. A test now shows it, with 961 MB touched of a gigabyte in ten runs of ten. The heap is now asked for in pieces.
The run was not repeated.

**The product's fault did not recur.** Gateways answered from 750 to 2,830 questions a second, on hosts whose speeds differed by a factor of 1.9. At the median, a relay sent 21% of its requests outside its slice.
No tunnel averaged more than about 0.8 of its core. 95 attempts were refused as overloaded, against 8,202, and no issuer was seen with over 4,339 files. The layout was better too, so the code cannot have all the credit.

An answer took 2,306 µs: relay 1,143, gateway 488, node and platform 479, issuer 150, ledger 42. Relays took 37 GB in all, against 25 GB in the `peak.json` run.

### What sets the wait there

Hosts in the path had little to spare: at the median, those of phones were 33% idle, gateways 36%, issuers 30% and the ledger 41%. One relay's pings to its gateways took about 15 ms, where an idle pair takes 3.
Just before that run we had varied one thing. `rollout.json` was cut to 30 s with no events, at 3,000/s on 102 nodes and three gateways, with one run each:

| Code | Hosts for phones, relays and nodes | Their idle time | Processes of phones on each | Median wait | p99 | Chunk, p99 | Generator late, p99 |
|---|---|---|---|---|---|---|---|
| `ab1a019` | 3 | 30% | 2 | 18.8 ms | 141 ms | 57 ms | 58 ms |
| `98dc85a` | 3 | 30% | 2 | 19.5 ms | 184 ms | 131 ms | 31 ms |
| `98dc85a` | 3 | 30% | 1 | 15.4 ms | 165 ms | 83 ms | 104 ms |
| `98dc85a` | 6 | 68% | 1 | 10.8 ms | 78 ms | 35 ms | 1.4 ms |

Twice the cores under the same load halved the p99, so **queues for the cores of shared hosts** are about half of it, or more. The rest is the network's 3 ms a trip, and stalls that we did not trace.
On these busy hosts the newer code's tail was no shorter than the older's, and may be longer. [On one machine](cold-memory.md#near-saturation) the comparison is mixed too.

## 10,000 nodes

`peak.json` with its crashes, at 2,000/s on 29 hosts: 10,000 node processes on eight of 4 cores, three gateways, and log replicas of one core. Each run asked 483,325 questions, with no error or broken promise.

| Commit | Warm text p99, first minute (50 ms) | Worst 30 s with a crash (1,000 ms) | Verdict |
|---|---|---|---|
| `68cb258` | 43 ms | 11,166 ms: we gave it one issuer, which the workload crashes | Failed |
| `106f793`, three issuers | 67 ms | 152 ms | Failed the first row |

The busiest log host was 72% idle or more, and a replica took about 30 MB. A gateway took 0.75 GB. All seats were live within about 50 s of the start.
The nodes' hosts, with 1,250 processes each, were the busiest.

## Real power loss, and a collapse

`real-faults.json` at 400/s, with relay, gateway, issuer and 16 nodes on each of three 2-core hosts, six 1-core hosts for ledger and log, and no near relays.
Power was cut for 5 s to one ledger host, then to all three, then to all log hosts. A two-way and a one-way partition of a zone followed, each for 15 s in the second run.

| Commit | Questions | Failed | After the loss of all ledgers | Broken promises |
|---|---|---|---|---|
| `297bdf7` | 85,670 | 39,440 | The front hosts had 0-5% idle to the end, 145 s later | 0 |
| `04eb2c9` | 74,579 | 1 | The backlog was gone about 13 s after power returned | 0 |

At first we blamed the generator, and a second run with five hosts for phones showed that to be wrong. Retries opened new connections, whose handshakes slowed the rest.
[Early refusal](admission.md) cured it. The two rows had other hosts: the first lost 15-19% of its CPU to neighbours, and the second 3-5%.

The second run recovered from every fault, but slowly for some: during a partition up to 2,200 questions were open, in place of 500, and the slowest took 25 s. We did not find out why, though [a frozen manifest](silence.md#a-zone-cut-off) gives waits as long.

## Sizing

For 60,000 chat questions a second, from the full run's CPU, with machines under 60% busy when one zone of three is lost. This layout has not been run.

| Role | Machines |
|---|---|
| Relay | 21 of 8 cores and 8 GB, each allowed well over 20,000 open files |
| Gateway | 9 of 8 cores and 8 GB |
| Issuer | 3 of 8 cores and 8 GB, with AVX-512 IFMA, each allowed well over 20,000 open files |
| Ledger | 6 of 2 cores, in two shards, and [more for the spends held](../docs/operations/ledger.md#sizing) |
| Log and controller | 3 of 2 cores |
| Node and platform | 0.015 of a core and 31 MB on each of 2,000 nodes |
