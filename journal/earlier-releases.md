# Releases side by side, and the commit of each figure

The manual gives each figure once, with no history. This entry has the comparisons between releases, and says which commit each figure was measured on.

| Figures in [the manual](../docs/performance.md) | Commit |
|---|---|
| On a phone's link; `mobile.json` and `zone-loss.json` on separate machines; the workloads that pass | `67d6821` |
| `peak.json` at 30,000 a second | `94284a4` |
| `fleet-rollout.json` | `232f37f` |
| `faults-in-overload.json` shedding questions | `65a7568` |
| Beside its peers, which were OpenPCC `5091029` and Cloudflare's gateway `25c69b9` | `afac27ed` at 500 a second, and `0a192053` at 1,000 |
| The long log; a new leader | `fe4cb46` |

On `mobile.json` at `one_machine`, `65151fa` took 260 ms for a warm device and 384 for any, with no pauses of the link.

## Against `68e117b`

The corrections of wrong answers put every write of a gateway on a tick, and moved the phone's decisions into one core. To see what that cost, `68e117b` and `3121932` each ran their own drill,
alternately, three times, on an idle 32-core guest. The workload was the first 40 s of `mobile.json`, which have no faults, on 100 nodes at 600 questions a second, all from real clients. No question failed, and no promise broke.

| Figure | `68e117b` | `3121932` |
|---|---|---|
| p99 added wait of a warm device, text, ms | 83.2, 83.1, 83.8 | 83.6, 84.2, 84.6 |
| Of any device that holds tokens | 144.0, 143.9, 144.3 | 144.9, 145.4, 145.3 |
| Of a warm device's photo | 156.2, 154.1, 155.0 | 158.2, 154.9, 156.2 |
| Fabric CPU an answer, µs | 9,796; 9,291; 9,634 | 9,014; 8,983; 8,883 |
| Of that, the relay | 3,500; 3,297; 3,444 | 3,106; 2,985; 2,964 |

So the tick costs about 1 ms at p99, as expected. The 7% less CPU was not expected, and is mostly the relay's. A likely cause is that a gateway's writes now reach it in fewer batches, but no change was timed alone.

The phone's core has one lock for all of a device's calls, so a shared proxy was timed too, against `d28c96e` and in the same way. Callers asked new, unstreamed chats for 6 s,
through one `blindlot proxy` to `blindlot up --nodes 16`, with no link delay. Every answer was right.

| Figure | `68e117b` | `d28c96e` |
|---|---|---|
| One caller, 3 KB: median, ms | 8.8, 10.3, 8.9 | 11.9, 12.6, 10.9 |
| One caller, 3 MB: median, ms | 97, 99, 95 | 147, 131, 121 |
| 32 callers, 3 KB: answers a second | 171, 153, 162 | 172, 175, 156 |
| Their p99, ms | 686, 895, 748 | 677, 733, 790 |

The lock shows no cost. But a short question is 2 to 3 ms slower, which is more than the tick alone explains, and a large one a third slower, since a gateway now gives an upload's credit at fixed times.
In both versions 32 callers get under twice what one does. That limit was not profiled.

## Against `04e153e`

The figures in [the manual](../docs/performance.md) are those of `04e153e` or earlier, and have not been measured since its faults were corrected.
Commits `04e153e` and `fd0292c` each ran their own drill at `small`, alternately, three times, on an idle 32-core guest. The four workloads ran side by side on 7 to 10 cores each, those that overload with `--probes 0.1`.
No run broke a promise. All passed, but for one of `attacks-in-overload.json` on `04e153e`, whose attacker was refused.

| Figure | `04e153e` | `fd0292c` |
|---|---|---|
| `chats.json`: p99 wait of a later turn on a cellular link, before the faults, ms | 18.7, 18.2, 18.3 | 19.5, 20.0, 17.7 |
| The same, in the faults, ms | 370, 341, 341 | 360, 350, 362 |
| p99 wait of a stale device, ms | 720, 721, 720 | 733, 732, 733 |
| Fabric CPU an answer, µs | 9,685; 10,213; 9,880 | 10,996; 11,088; 10,485 |
| Of that, the ledger | 1,313; 1,384; 1,353 | 1,988; 2,018; 1,903 |
| `faults-in-overload.json`: answers, of about 118,000 questions | 14,026; 12,583; 12,280 | 11,365; 12,115; 12,194 |
| Its errors that name the deadline | 14,495; 24,529; 24,655 | 36; 30; 23 |
| `attacks-in-overload.json`: answers | 39,334; 37,580; 35,133 | 32,386; 30,704; 35,459 |
| `surge.json`: answers | 20,627; 19,975; 19,665 | 18,521; 18,999; 19,532 |

So at light load the corrections cost 11% more CPU, most of it in the ledger, and in overload 4 to 14% of the answers.
A question that ends `busy` at its deadline is not among those errors. On a busy machine, 4,043 and 16,617 questions of `65a7568` waited 12 s.
`fd0292c` also held back hedges, which [this version does not](bugs/hedges-keep-relays-behind.md), so its figures for overload may be better than today's.

## Against `65151fa`

Commits `65151fa` and `67d6821` each ran their own drill, alternately, three times, on an idle 32-core guest without IFMA. Each cell gives every run, or else the median.
The workload is `zone-loss.json` at `one_machine`, which the first fails and the second passes.

| Figure | Limit | `65151fa` | `67d6821` |
|---|---|---|---|
| Failed questions | 1 in 10,000, in each 10 s | 129, 117, 62 | 0, 0, 0 |
| p99 wait in the cut's first 10 s, ms | 1,000 | 2,558; 2,488; 1,106 | 476, 594, 431 |
| p99 wait after that, ms | 100 | 443, 467, 501 | 40, 47, 40 |
| Median wait of a warm device with a connection, ms | | 8.1 | 10.1 |
| Fabric CPU an answer, µs | | 4,153; 4,182; 3,891 | 5,606; 5,608; 5,666 |
| Of that: relay, node, gateway, issuer, ledger | | 1,361; 541; 677; 921; 547 | 2,332; 1,040; 1,039; 546; 543 |

So the phone's shorter wait and the hidden seat cost 1.35 times the CPU, where the aim was 0.8. With IFMA the issuer's saving is gone, and the ratio is higher.

## The data path on loops, beside `68e117b`

`09c683a` has the relay's own QUIC, the gateway's loops, datagrams and the cheaper ledger. The first 25 s of `peak.json`, at 2,400 a second on 80 nodes with `--probes 0.05`, ran alternately on one 32-core EPYC guest.
About 3.5% of that workload's questions are given up on purpose, so a whole run answers about 54,500.

| Commit | Seconds that the guest's processors waited for the host | Answered | µs an answer | Warm p99, ms |
|---|---|---|---|---|
| `68e117b` | 11 | 54,662 | 5,530 | 21 |
| `09c683a` | 2 | 54,427 | **4,318** | 25 |
| `68e117b` | 2 | 54,663 | 5,742 | 20 |
| `09c683a` | 584 | **38,765** | 5,524 | Infinite |
| `68e117b` | 477 | 54,661 | 5,173 | 680 |
| `09c683a` | 505 | **49,325** | 4,771 | Infinite |

The prototypes added up to 0.6, and the aim was 0.5. The quiet pair gives 0.78, the node gained nothing in it, and the first byte's p99 did not improve.
The noisy runs were the more useful: when the machine stalled, the new rules for overload failed questions that the old ones answered late. [That has its own entry.](stalls-are-not-overload.md)

## `b69e4db8` beside `68e117b`

The same 25 s of `peak.json`, three times each in turn: 3,374, 3,686 and 3,425 µs against 5,782, 5,572 and 5,494, or 0.61 by the medians. The host took 3.9% of the release's first run, and under 1% of the others.
`a1683c86` had given 4,447, 4,361 and 4,216 against 5,847, 5,896 and 5,681, or 0.75. Since then came [strides](strides.md), [the relay's turns](relay-turns.md) and [cheaper light phones](cheap-phones.md).
The last flatters us: those phones cost a relay 0.76 to 0.79 of what real ones do. If the release's cost it as much as real ones, the ratio is 0.67.
The warm p99 was 21, 20 and 19 ms against 24, 18 and 18, so it has not improved.

## Figures that left the manual

These were measured before the data path moved onto loops, and not since. The cut's column is newer, and stays in the manual.

`mobile.json` and `chats.json`, on guests of 32 cores. The rows are text on the cellular link of 60 ms, in ms, and each cell gives every run.
`make waits` plays the first column, whose two workloads here ran at the same time. [The journal](milliseconds.md#at-small) has three quieter runs of their first minute. The *cut* is [the one above](../docs/performance.md#cpu-on-one-machine), and is the only column of this version.

| p99 added wait | Limit | `small` | `one_machine` | Its cut |
|---|---|---|---|---|
| A chat's later turn | 35 | 24 | 30.4 | |
| A warm device | 90 | 86 | **121** | 87, 84, **91** |
| Any device that holds tokens | 150 | 143 | **169** | 149, 146, **152** |
| Any 20 s in which relays or gateways are lost, or links pause and change | 800 | 498, and 344 in `chats.json` | 511, and 399 in `chats.json` | |
| The two-trip control | | 3.2 | 7.7 | 7.1, 5.1, 10.0 |

No answer broke in these runs, and one of `one_machine`'s 268,682 questions missed its deadline. At `one_machine`, phones and servers keep the machine about 70% busy, half of it for the phones,
and [a host that takes 3% of its time](milliseconds.md#on-one-full-machine) can double the warm figure.
`dead-relays.json` is in CI, and an earlier commit passed it ten runs of ten.

### Each state of a device

`experiments/firsthop`, with `-proxy bin/blindlot -rtt 60ms`, runs `blindlot proxy` over a link of 60 ms, to a cluster of 16 nodes. Times are to the whole answer, so they include every round trip,
the built-in inference and the phone's disk. The commit was earlier than [changes worth about 3 ms](milliseconds.md). 60 proxies ran with no loss and 150 with 1%, so each p99 is the worst or second worst sample.

| The device | Round trips | Median; p99, ms | The same at 1% loss | KB up, down |
|---|---|---|---|---|
| Later turn, connected | 1 | 93; 103 | 86; 211 | 7.2, 3.2 |
| Later turn, no connection | 1 | 99; 114 | 86; 162 | 9.3, 4.1 |
| New chat, connected | 2 | 156; 164 | 151; 301 | 6.9, 5.1 |
| New chat, no connection | 2 | 165; 177 | 159; 417 | 12.1, 6.8 |
| Restarted, so no ticket | 3 | 235; 253 | 227; 415 | 13.7, 6.9 |
| First contact | 5 | 376; 412 | 378; 839 | 18.3, 12.4 |

| What | Figure | Method |
|---|---|---|
| A new log leader | 636 to 844 ms after a pause; 255 to 648 after a crash and restart; 15 to 48 after SIGTERM | Signals to real processes, 8 or 16 times each |
| A lost zone's seats leave the manifest | In 0.47 to 0.95 s | One drill of 43 nodes |
