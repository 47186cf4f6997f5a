# Where the servers' CPU goes

## The problem

The aim was to halve the fabric's CPU an answer without lengthening the p99 wait. It was **not quite halved** on a processor without AVX-512 IFMA:
0.56 on `short` and 0.61 on `peak`, with shorter waits. Most of that is [the issuer](tokens.md#without-ifma), which gains little where there is IFMA.
The other roles together lost a fifth on `short` and 30% on `peak`.

Profiles with the kernel included are flat. A short answer is about five sends and six reads at the relay, four or five sends at the gateway, one at the node, and
a sync or so among the ledger's replicas. On a virtual machine a send takes 15 to 30 µs with the wake-up that it causes, and each wake-up finds cold caches:
four in ten move the thread to another CPU. Kernel time is 45% of a relay, 35% of a gateway and 65% of a ledger replica. Outside the issuer, no function of ours is above 10%.

## What ships

Unless it says otherwise, a figure is from 8 cores of a 32-vCPU AMD EPYC (Zen 5) guest whose other cores were busy. Runs there differ by 10%, so
small gains are given as shares of a profile, or as counts of system calls.

| Change | Why | Seen |
|---|---|---|
| One processor while under half busy (`economy`; [now three quarters](cold-memory.md)): relay, gateway, node, platform, log | With a second one idle, the runtime wakes a thread for each packet | One pair at 1,600/s: relay 313 to 257 µs, gateway 342 to 294, node 385 to 284 |
| Readers give way before they flush | Connections that woke together share a write | Relay's sends an answer at 2,400/s: 5.03 to 4.10 |
| Each distinct request head is parsed once | Phones are alike, so heads repeat byte for byte. There is still only net/http's parser | 10% of a relay's profile to 1.5% |
| Ledger segments are filled a page at a time | After one 4 MB write, Linux caches the file in large pieces, and each sync walks every block of one | A sync alone: 105 and 87 µs to 77 and 65 |
| HTTP and pipes use raw system calls. A platform follows one log replica and works in one round | Each timer or ordinary call wakes the runtime's monitor thread too | `up --nodes 200`, idle: 1.56 cores to 0.76 (platforms 0.57 to 0.17, log 0.33 to 0.12, nodes 0.17 to 0.12) |
| Middle chunks go to [writers](relay-front.md#who-writes-a-chunk) | First chunks waited behind them | The wait, and no ceiling of one core |

One processor has a trap. A goroutine in a blocking call keeps its processor until the monitor thread notices, which can take 20 ms. Nodes read their
platform's pipe that way twice a second, and already had one processor each in large drills. We found it by reading, and did not time it. The pipe is now polled, and
writes to disk go through `economy.Blocking`. The issuer keeps all its processors, since a batch takes milliseconds, and so does a node whose questions do.

## Old and new

A quiet 32-vCPU AMD EPYC (Zen 3) virtual machine without IFMA, shared by phones and fabric. Each commit ran its own drill, alternately:
`bin/blindlot-drill run w.json --scale one_machine`, on `short` or `peak` with no events, replays within 2 s, and the rate and times below.
Every run is given. No question failed. The newer commits hold other work too, notably a faster X25519, and a faster client and generator, which shorten the waits.

| Workload (warm-up + scored) | Commit | Fabric µs an answer | p99 wait, ms (`peak`: warm text) |
|---|---|---|---|
| `short`, 1,200/s (5 + 16 s) | `50f4504`, the baseline | 14,315, 14,522, 14,709 | 117, 99.6, 34.4 |
| | `26ee82f` | 2,808, 2,695, 2,433 | 11.1, 10.5, 9.1 |
| `peak`, 500/s (15 + 24 s) | `50f4504` | 35,690, 37,504, 37,297 | 180, 28.2, 30.4 |
| | `26ee82f` | 6,615, 6,706, 6,819 | 12.8, 12.6, 12.5 |
| `short`, 3,000/s (6 + 10 s) | `4bae77e` | 3,756, 3,797, 3,610 | 18.9, 17.8, 17.3 |
| | `d8214b1` | 2,100, 2,028, 2,100 | 14.0, 13.6, 13.0 |
| The same, on an earlier machine | `4bae77e` | 3,865, 3,650, 3,740 | 18.3, 16.7, 17.3 |
| | `498fe29`, before the signer and the writers | 3,194, 3,309, 3,417 | 13.6, 13.9, 14.5 |
| `peak`, 1,200/s (13 + 10 s) | `4bae77e` | 7,940, 7,837, 7,370 | 18.2, 17.7, 16.3 |
| | `d8214b1` | 4,744, 4,751, 4,818 | 12.6, 12.5, 12.6 |
| The same, on an earlier machine | `4bae77e` | 8,093, 7,986, 7,696 | 18.9, 17.8, 17.4 |
| | `498fe29` | 6,036, 6,679, 6,015 | 14.1, 17.6, 14.3 |

The host was contended during the baseline's first two runs, and its first failed `peak`'s 50 ms row.

| Median µs an answer | Issuer | Gateway | Ledger | Relay | Node | Platform | Log |
|---|---|---|---|---|---|---|---|
| `short` 1,200/s, `50f4504` | 6,033 | 2,747 | 2,184 | 1,743 | 1,531 | 154 | 128 |
| `26ee82f` | 741 | 533 | 587 | 356 | 394 | 39 | 45 |
| `peak` 500/s, `50f4504` | 6,569 | 7,927 | 3,937 | 6,251 | 11,279 | 975 | 510 |
| `26ee82f` | 1,014 | 1,294 | 960 | 1,616 | 1,433 | 207 | 181 |
| `short` 3,000/s, `4bae77e` | 2,020 | 481 | 376 | 296 | 476 | 55 | 46 |
| `d8214b1` | 685 | 423 | 360 | 244 | 344 | 13 | 18 |
| `peak` 1,200/s, `4bae77e` | 2,334 | 1,054 | 764 | 1,420 | 1,662 | 364 | 189 |
| `d8214b1` | 887 | 807 | 664 | 1,395 | 869 | 68 | 61 |

## Measured, and not shipped

**Asking two ledger replicas, and the third after 1.5 ms** (`experiments/ledger/ask-two.patch`, against `4bae77e`). `go run ./ledger speed -rate 20000 -for 3s`, in turn:

| | Replicas' µs a spend | p50, ms | p99, ms |
|---|---|---|---|
| Three at once | 70, 67, 67 | 1.17, 0.96, 1.02 | 8.76, 2.05, 2.16 |
| Two, with the smaller pages too | 54, 49, 47 | 1.16, 1.10, 1.04 | 2.77, 2.40, 2.32 |

The quiet pairs lose 0.2 to 0.35 ms at p99, and separate disks would lose more. At full scale the ledger is 2% of the fabric, so the wait wins.

**Huge pages** under the heap or the code, and **profile-guided optimisation**. To beat the noise, one drill ran some processes on each binary. Nodes on
the new one always won by 10 to 18%, and we believed it until they also won with the binaries swapped. They had been started from one shared file, while each platform
gives its node a copy. Relays and gateways showed no gain from either, and the optimised build takes two minutes of CPU. `O_DIRECT` made a sync
up to 17% cheaper again, and would need a fallback for file systems that lack it.

## Not built

- **An event loop of our own.** On one processor Go's scheduler is nearly that. By the profile, the rest is about 13% of a relay and 7% of a gateway, for a second poller on each system.
- **X25519 and RSA checks across a turn's requests.** They are 17% of a gateway, and a turn holds one or two requests unless it waits for more.
- **Waiting for more.** Turns of 100 µs might save 15%, but an unprepared question crosses a relay or gateway a dozen times.

What is left is the number of packets: an unprepared question makes three requests, and each chunk is a write to one phone.
