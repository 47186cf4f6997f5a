# Where the time goes

## The questions

These were written down before any machine was borrowed. One 32-core machine carries a twelfth of the load, with all hops on loopback, so it cannot answer them.

1. At 60,000 questions a second on 2,000 nodes, which stage of a question holds the typical wait, and which the slowest 1%? What are the hosts of each role doing meanwhile?
2. The ledger no longer syncs, and a break now replaces the token key. When every shard breaks at that load, is any token accepted twice, and how long until answers flow again?

We take the layout of [the first sitting](full-scale.md#the-first-sitting), which is the smallest that has carried this load, after a rehearsal at a twentieth of it.

## The table

`62796452`, which has the new ledger and no speed work. The load is the first minute of `peak.json` at `full`, with no faults: 60,000 questions a second on 2,000 nodes, with the drill's engine and no phone's link.
**It is one run, and not yet a real model's stream or 120,000 a second,** which the drill cannot play. Of 3,606,019 questions none failed, and no promise broke. The waits are those of 17,297 questions by real clients.

The 164 hosts were virtual machines with 838 cores, whose packets pass through a tunnel in user space. We kept every host that we were given. In the median they lost 10 to 15% of their time to their neighbours, and at worst 55%.

**The limit** is the [control](../docs/drill.md#the-control): the same hops on the same hosts at the same time, with no TLS and no cryptography. It still syncs at the ledger, which the product no longer does.
On idle hosts the limit would be the hops alone: four round trips of 2 ms, which are the phone's, the relay's, the spend's and the node's.

| ms | Half | 90% | 99% | Mean | Mean of the slowest 1% |
|---|---|---|---|---|---|
| **The added wait** | **78** | **182** | **529** | 104 | 800 |
| The limit, with one trip; with two | 48; 64 | 112; 143 | 272; 319 | | |
| The limit on idle hosts, by calculation | 8 | | | | |
| The generator is late | 0.1 | 1.2 | 7.8 | 0.6 | 0.6 |
| Until the first envelope: connection, view, bundle, token | 0.8 | 38 | 106 | 12 | 38 |
| Failed envelopes, and the move to another seat | 0 | 0 | 0 | 1.6 | 134 |
| The envelope's way to the node: relay, gateway, spend, opening | 38 | 95 | 273 | 53 | 311 |
| The first output's way back | 25 | 67 | 231 | 37 | 316 |

The last two rows rest on estimated offsets between clocks, and their sum does not.

| Hosts, % of their time: the median host; 90% of them; the last | Computing | Kernel, mostly packets | Disk, the last | Stolen | Idle, the median; the least | Some thread waits for a core | Fabric µs an answer |
|---|---|---|---|---|---|---|---|
| 48 with two relays, and light phones | 29; 35; 43 | 22; 24; 24 | 0.0 | 15; 30; 48 | 33; 9 | 26; 38; 47 | 1,270 |
| 42 gateways | 19; 24; 25 | 39; 44; 44 | 0.1 | 14; 32; 55 | 30; 24 | 42; 46; 47 | 620 |
| 48 with 41 or 42 nodes | 27; 32; 35 | 34; 38; 44 | 0.0 | 10; 33; 46 | 25; 7 | **59; 72; 81** | 1,151 |
| 9 ledger replicas | 8; 12; 12 | 31; 40; 40 | 0.6 | 13; 35; 35 | 41; 34 | 29; 38; 38 | 49 |
| 9 issuers | **46; 56; 56** | 27; 28; 28 | 0.0 | 6; 18; 18 | 21; 6 | 43; 46; 46 | **317** |
| 3 log replicas | 12; 15; 15 | 19; 19; 19 | 0.1 | 3; 11; 11 | 64; 60 | 17; 17; 17 | 14 |

Both columns of busy time include the tunnel. An answer took 3,431 µs in all, where `d9f7ffbb` took 2,512 on chosen hosts. The hosts differ, so that is no comparison of the code.

## What it says

- **The typical wait is queueing for cores and packets, and not work.** All of an answer's computing is 3.4 ms, against a wait of 78, and the bare control takes 48 to 64. The wait is 1.2 to 1.9 times the limit, on hosts whose limit is six times their idle one.
- **The kernel has more of a gateway's, a node's and a ledger's time than our code does.** A gateway's host handles 180,000 packets a second for 1,430 questions. Fewer packets and wake-ups are the lever there. No role waits for a disk.
- **The last were last because of their seat's host.** Five of the 48 hosts of nodes had 105 of the 187 slowest questions. Three of those lost 37 to 46% of their time, and the other two were 69 and 79% busy. In all five, some thread waited for a core over 70% of the time.
- **Slow seats are treated as dead ones.** Gateways called them unavailable 7,492 times, the controller took seats out in about 70 manifests of that minute, and phones paid 12,096 redraws. Of the eight slowest questions five had moved, each after 1.3 to 2.6 s. A slow seat should rest in public, at no redraw.
- **The issuers are the fullest role, and have doubled.** With nine they take 317 µs an answer, against 154 in the first sitting. Since then each request has come to call every other issuer twice.

These hosts cannot show a wait under about 50 ms. Judge waits on one quiet machine, and use such hosts for goodput, CPU and recovery.

## A break at that load

The second run killed all nine ledger replicas for a second, 15 s in, and later replayed the 60,000 tokens of the second before.

| | 3,000 a second, in the rehearsal | 60,000 a second |
|---|---|---|
| Tokens accepted twice | 0 | 0 |
| Questions; failed | 179,588; 0 | 3,606,019; 878 |
| Answers a second | Back within 10 s | Halved for the first 5 s, and back in the next |
| The slowest answered question of a real client | 29.6 s | 29.8 s |
| Real clients that failed | None | **Over 1%, until the run's end** |
| Issuers' hosts, busy; without the break | | 80%; 73% |

The ledger was sound, and the phones were not: a break may cost them 10 s. The waits of 29 s were a phone that asked for tokens under the dead key until its view was 25 s old. [The entry on stand-in keys](stand-in-keys.md) has the fixes, which were not run at this size.
The drill lends most phones their tokens, so the issuers met far fewer visits than real wallets would make.

The rehearsal took 6 core-hours, and the two runs 113.

## How to repeat it

Cut `peak.json` to 60 s, take out its events, and follow [the full scale](full-scale.md#how-to-repeat-it) with `--probes 300/s`. The report's `stages` and `hosts` have every figure.
