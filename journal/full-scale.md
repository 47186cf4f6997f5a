# The full scale

## The questions

One 32-core machine carries about 5,000 questions a second on 200 nodes and three gateways. These need more machines, and were written down before any was borrowed.

1. **At a tenth.** What does each role, with its host's tunnel, take for 1,000 questions a second? That sizes the full run. What do relays on their own hosts add?
2. **`peak.json` at `full`.** With 2,000 nodes and dozens of gateways, a node's chunks share no packet, and a spend shares no batch. Does an answer cost more there, and do the six crashes still fail no question?
3. **`rollout.json` at `full`.** Do 2,000 nodes roll out in five minutes under that load, while 5 million devices refetch?
4. **A zone cut off by the network.** Do the other two carry the load, and how long do its questions wait?

## The machines

Virtual machines on AMD EPYC with IFMA, 2 to 3 ms apart, with packets of up to 60,000 bytes. Each host's packets pass through a user-space tunnel on its own cores.
Hosts of one size differed in speed by a factor of two, and lost up to half of their time to their neighbours. **Every figure is from one run, and every run is here.**

[Half scale](half-scale.md) had taken 1,050 cores, mostly for phones and for the tunnel between phones and relays. So each host of light phones now runs two relays, and its phones know only those.
That would hide the first hop from the waits, as [it once did](separate-machines.md#where-to-put-the-relays). So the real clients, which give all the waits, have hosts of their own and use every relay.
They ask 100 questions a second on each host. The price is that light phones cannot leave a slow host, as real ones would leave a slow relay.

## At a tenth

`6f66b928`, 6,000 a second on 200 nodes, on 29 hosts and 104 cores.

| | `peak.json` | `rollout.json` |
|---|---|---|
| Questions; failed | 1,451,292; 0 | 1,355,861; 0 |
| Warm p99; the two-trip control's, ms | 295; 128 | 209; 80 |
| Verdict | Failed its row of 50 ms | **Failed: 11 of 18 processes of light phones crashed.** A refetch took 521 ms at p99 |

The rehearsal paid for itself. A light phone that refetched while it prepared a question followed a nil pointer, and no drill in CI had light phones that refetch.
A host of three cores was 60 to 70% busy with 1,000 questions a second, as a gateway or as 33 nodes. So the full run gave them four cores.

## The first sitting

`0ae1132c`, on 164 hosts and 838 cores. We started 183, and gave back the 19 that lost most time, or were slowest, in a test of 15 s.

| Hosts | Cores each | Busy, with stolen time: median; most | Packets a second through the tunnel |
|---|---|---|---|
| 48 with two relays and three processes of light phones | 8 | 47%; 78% | 11,000 |
| 42 gateways | 4 | 62%; 67% | 53,000 |
| 48 with 41 or 42 nodes | 4 | 56%; 87% | 28,000 |
| 9 ledger replicas, in three shards | 4 | 54%; 56% | 31,000 |
| 9 issuers | 4 | 43%; 62% | 7,000 |
| 3 with real clients | 4 | 30%; 36% | 8,000 |
| 3 log replicas, and 2 for seven witnesses | 2 | 15%; 54% | 3,000 |

No promise broke in any of the three runs.

| | `peak.json` | `rollout.json` | A zone cut off at 60,000 a second |
|---|---|---|---|
| Questions; failed | 14,526,521; **0** | 24,116,187; 3 | 6,724,270; **26,510**, of which the generator shed 24,734 |
| Warm p99; the two-trip control's, ms | 119; 81 | 392; 212 in the worst minute | 13,861 in the cut |
| Fabric µs an answer | 2,569 | 2,761 | 3,379 |
| Of that: relay, node, gateway, issuer, ledger | 1,018; 847; 480; 154; 58 | 1,102; 893; 519; 164; 58 | 1,528; 945; 674; 162; 51 |
| The generator's µs an answer | 1,387 | 1,678 | 1,824 |
| Verdict | Failed its row of 50 ms | Failed: the rollout overran by 15 s, where 10 are allowed | Failed every row |

**An answer costs less here than on one machine.** We had feared more. Each process is fuller, and these hosts have IFMA.

**One slow host made the tail.** It had 42 nodes, and lost 28% of its time. Its seats had about two thirds of the slowest questions, and without them the p99 was about 95 ms.
A relay can leave a slow gateway, and a spend needs only two replicas, but a question must go to the seat that it drew. So 2% of slow seats set the p99, by design.

**The rollout ended in 278 s by the controller's log, and in 315 by the drill's.** The drill waits for an instant at which all 1,990 moved seats are live.
Seats on the slowest hosts kept being taken out as sick, about 40 times in all, so that instant came late. We left the drill's rule as it is.
Of 5 million refetches, 15,765 were refused as overloaded, and the p99 was 122 ms.

### The collapse

The network cut one zone's gateways, nodes, ledger replicas, issuers and log replica off from every other host for 40 s. Relays stayed on the larger side, since they share hosts with the phones.
The 667 dead seats left the manifest at once, and the other nodes had slots enough. We had guessed that 28 gateways could take half as much again, since the busiest already did. They could not.
Their hosts went to 94% busy, with seconds of queue in the tunnel. Two of our own rules then doubled the load, and kept it up for 25 s after the cut had ended.

| A second, over all gateways | Before | In the cut |
|---|---|---|
| Datagrams | 830,000 | 100,000 |
| Chunks asked for again | 10,000 | 310,000 |
| `seat-unavailable` | 170 | 135,000 at first, and 59,000 at the end |
| Bundles | 60,000 | 122,000 |
| `overloaded` | 0 | 100 |

1. A datagram that was only late was taken for lost. So chunks were sent twice, and then nodes fell back to their links, which cost more.
2. A gateway whose own input was late took live nodes for silent. It dropped about 6,600 sound links in all, and phones paid 645,000 redraws.

A gateway saw no overload, because the queue was in front of its sockets.

## The second sitting

These questions were written down first. The test bed can show that a gateway no longer blames nodes for its own queue, but not that a fleet stays up.

1. With that mended, do two zones carry what their hosts allow, which is about 48,000 a second?
2. With 30 nodes to a host in place of 42, does the rollout end in time, and is the wait within 1.2 times the control's?

`d9f7ffbb`, in which [a gateway knows its own queue](own-queue.md). We started 209 hosts, and warmed them with 20 s of `peak.json`: no error in 1,149,659 questions, and a warm p99 of 89 ms against the control's 77.
Then we gave back the 18 that had lost most time or were slowest, and dealt the rest to their roles in order of number. That left 191 hosts and 958 cores, as [the manual](../docs/performance.md#sizing) lists them.
No promise broke in any run.

| In order | `peak.json` | `rollout.json` | A zone cut off at 48,000 a second | `peak.json` again |
|---|---|---|---|---|
| Processes of light phones on a host | 2 | 4 | 4 | 4 |
| Questions; failed | 14,528,724; **6,143, all shed by the generator** | 24,115,423; 0 | 5,383,204; 28 | 14,527,960; 0 |
| Warm p99; the two-trip control's, ms | 132; 138 | 193; 116 in the worst minute | 1,012 in the cut's first 10 s, then at most 261 | 139; 142 |
| The whole run, all questions: p50 and p99 | 25, 111 | 28, 147 | 28, 177 | 25, 123 |
| The two-trip control's | 19, 97 | 21, 110 | It crosses the cut | 18, 92 |
| Fabric µs an answer | 2,524 | 2,729 | 2,743 | 2,512 |
| Redraws; answers interrupted | 9,710; 65 | 146,641; 2,627 | 306,031; 36,941 | 2,431; 57 |
| Verdict | Failed on errors and on 50 ms | **Passed,** in 278 s | Failed both rows on waits | Failed its row of 50 ms |

**The first run was the generator's fault.** To save CPU we had made its processes fuller, and one host that lost a quarter of its time fell behind. No other host shed anything.
We stopped the next run before its warm-up, and gave `plan` a `--shares` of four for each host. That costs light phones 1,297 µs an answer in place of 1,119. Nothing else changed.

**The wait met 1.2 times the control in the row's own minute, and that is partly luck.** The ratio was 1.47, 0.96 and 0.98 in the three runs, while our own figure rose from 119 to 139.
The control draws its relay and gateway evenly, so slow ones hurt it more than they hurt us. Over whole runs the ratio was 1.42, 1.15 and 1.34, and in the last run's worst later minute it was 1.8.
The median is steadier, at 6 to 7 ms over the control's.

**The zone's loss no longer fed on itself,** but the load was also a fifth lower and the gateways six more. So this run does not show that the mend works, and only the test bed does.
The interrupted answers are about as many as the lost nodes held. Most of the 28 failures were deadlines, 30 to 45 s after the cut began, and we did not trace them.

## A third sitting, which did not take place

These questions were written down first.

1. **With a zone cut off at 60,000 questions a second, does the fabric now refuse the excess and recover?** We will say yes if no promise breaks, if gateways that fall behind answer `overloaded` and do not blame live seats,
   if datagrams do not fall back to links, and if waits and errors are back at their earlier level within 10 s of the cut's end. The workload's own rows stay as they are.
2. Does `peak.json` at `full` still lose no question, after the latest fixes?

One machine cannot answer the first. It carries a twelfth of the load, and it has no tunnel, which is where the queue stood. The collapse also ran through the whole fleet: each node fell back for dozens of gateways, and redraws moved load between them.
The second sitting showed that a lighter load or a larger layout proves nothing. So we take the first sitting's layout of 164 hosts, chosen from 183 in the same way, which is also the smallest that has carried this load.
Hosts differ between sittings. So if the new code holds, `0ae1132c` will get the same cut on the same hosts, to show whether they can still bring a collapse about.

**Both questions are still open.** We asked for the hosts 25 minutes later than planned, and so for only 164, with no spares. None could be started, and no time was left to ask again. The failed start cost 35 core-hours.
Nothing later than `d9f7ffbb` has run on separate machines.

### Its rehearsals

Eight network namespaces played `zone-loss.json` at 400 questions a second on 60 nodes and three gateways, on eight cores of a busy machine. A firewall cut one zone off from 30 to 70 s.
From 20 s to the end, a token bucket with 3 s of queue let each gateway receive only 125% of the packets that it had before. So two gateways could not carry the load. Two earlier tries failed on faults of our scripts.

| One run each | `afac27ed` | `c95307d6` |
|---|---|---|
| Failed, of 44,811; those refused as `overloaded` | 4,440; 4,271 | 3,102; 2,990 |
| Answers a second, in the cut's worst 5 s | 274 | 281 |
| p99 wait of answered questions, in the worst 5 s | 10.6 s | 21.5 s |
| The same, from 10 s after the cut's end | 3.8 s | 3.4 s |
| Datagrams a second, in the worst 10 s, from about 4,200 | 2,205 | 1,153 |
| `seat-unavailable` a second, at most; late in the cut | 361; 21 | 413; 30 |
| Verdict | Failed every row | Failed every row |

No promise broke, the excess was refused, and failures ended within 5 s of the cut's end. Relays made most of the refusals, and gateways few.
**The waits did not recover within 10 s,** though the buckets were still in place then. We traced neither that nor the dips in datagrams. Each p99 is the worst or second worst of about 100 questions.
`c95307d6` had a change to the relay that was later taken out, and the final code was not rehearsed. Nor was `0ae1132c`, so we do not know that this set-up could cause a collapse.

## What we did not run

`long-chats.json` at `full`, 120,000 a second, a platform process for each seat, relays on hosts of their own, and a cut that takes a zone's relays too.
The rehearsal took 26 core-hours, the first sitting 352 and the second 500.

## How to repeat it

    blindlot-drill plan workloads/peak.json --scale full --dir run --probes 0.005 --shares 207 --load REAL --light FRONT --relay FRONT,FRONT \
        --gateway ... --platform ... --ledger ... --issuer ... --log ... --witness ...

Turn the second list of relays by one host, so that a host's two relays are in different zones. We weighted each host of light phones by the square root of its `speed`.
For the cut, take the event out of `zone-loss.json`, give it a scale, and cut the network 30 s after the warm-up.
