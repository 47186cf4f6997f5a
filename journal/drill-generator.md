# Keeping the generator punctual

## Problem

Lateness counts as wait, and the target is 5 ms at p99. On twelve separate machines, at 1,000 chat questions a second for each generator
process, the generator was 135 ms late at p99 with heaps of 3.3 GB. On an overloaded single machine one process spent 14% of all 32 cores in
`runtime.adjustsudogs`.

Most of the generator's CPU is the real client, which must stay as it is. On `short.json` a question costs 1.1 to 1.4 ms, of which a quarter is
checking signatures and a fifth is HPKE. One cache of verified checkpoints for all simulated phones would have removed the first, but then they
would no longer each verify for themselves.

## Steps

`peak.json`'s traffic at 1,000 questions a second for 30 s, once each, on a shared 32-core guest at real-time priority. Each step includes those above it.

| Step | Late, p99 | A collection |
|---|---|---|
| 8 processors, a 384 MB ballast, no locks shared by all phones | 20.6 ms | 110 to 180 ms, with up to 660 ms of CPU in assists |
| Collections started by hand, with the runtime's goal at infinity | 23.8 ms | 100 to 140 ms, up to 550 ms in assists |
| Three processes in place of one, and no shrinking of stacks | **0.6 ms** | 26 to 30 ms, under 1 ms in assists |

The chunk delay's p99 fell from 39 ms to 4.9 ms with the last step, so most of it had been the generator's too.

**The wrong guess** was the second step. Assists should vanish when the goal is far away, and they did not. The likely reason: a goroutine that allocates anything
during a collection does a least amount of work, 64 KB of scanning, unless the background workers have credit to give. Every open stream allocates once
a chunk, inside `crypto/tls`. With 2,500 streams that comes to more than eight processors can do in one pace. With a third as many, the workers stay ahead.
So a process is now limited by its connections, at 2,000, and not by the limit on open files. Starting by hand was kept, because it makes collections
rare without a ballast. The third step was not measured without it.

**Shared locks.** A goroutine that waits for a mutex is linked to all the others that do, and the runtime walks that list when it shrinks
the goroutine's stack. Thousands of waiters thus made each collection quadratic. All phones had shared the lock of the device table, that of the root
context, and that of the history, which was held across a write to disk. Now the table is a `sync.Map`, calls have no common parent, and one goroutine writes the history.

## Price

About 750 MB for each process, and a fifth more CPU, since smaller processes batch fewer wake-ups.

## Falling behind

In the first full-scale run, 12 of 90 hosts fell behind and were killed for memory. We blamed the questions that piled up, and built a bound on live memory.
With it, a process that was allowed 600 MB still grew to 2.6 GB. **`runtime.GC` returns only after it has swept, and it yields for each span.** In a process with
thousands of runnable goroutines it did not return, so the next collection never began. Collections are now started without waiting, and the same overload stayed under 900 MB.

| What bounds the generator | Why |
|---|---|
| A limit on open questions | Not used. An outage or an attack rightly holds tens of thousands |
| The runtime's memory limit alone | It collected without pause, and stalled questions until the checker called 1,224 of them hung. It remains as a last defence, at 1.5 times the allowance |
| **Live memory, and lateness** | Each says that the generator is at fault. What it sheds is an error. The limit was first 2 s, which shed questions that had 28 s left. It is now a third of the deadline's slack |

Shedding kept the process alive, but not useful. A late generator made itself later in two ways. The scheduler shares a process evenly, so each new question slowed
the open ones until they hedged. And a backlog emptied the pool of kept connections, so questions made handshakes that the workload had not asked for.
Now late work starts one piece at a time, behind all that can run, and the pool grows by a few connections at a time.

| `short.json`'s traffic at 1,700/s, phones on one core, one run each | Answers a second | CPU an answer | Errors |
|---|---|---|---|
| Before | 53, then 0 | 36 ms | Nearly all |
| After | 1,713 and 1,782 | 0.58 ms | None, with a p99 wait of 0.9 s |

Warm-up had a surge of its own. Its first questions had no time to prepare, while later ones were preparing, which made 1.7 times the handshakes. Heavy loads now call `Prepare` before warm-up.

## Cost

Most of what is not cryptography is waiting for memory: a question's code and data are cold each time that it wakes. Two processes in one run, which differed in one setting, took this much CPU (one run each):

| Setting | Against | CPU |
|---|---|---|
| Huge pages | Small pages | 0.86 |
| 512 MB of garbage between collections | 16 MB | 0.85 |
| 2 processors | 6 | 0.97 on `short`, 0.90 on `peak` |
| 1 processor | 6 | 0.82, but that run was 30 ms late |

The first touch of a page was 12% of a short run on a virtual machine, so the heap is touched before warm-up. A process now takes its part of the host's cores, from 3 to 8.

**The aim was half, and it was missed.** The generator's CPU an answer in µs, with the client's own gains, old and new in turn. Phones and fabric shared six cores
(four for the last two pairs of `peak`) of a busy 32-vCPU guest. Rates this low are mostly wake-ups.

| Workload | `4bae77e` | `ee4a401` | Ratio |
|---|---|---|---|
| `short.json`, 500/s, 6 s | 2,511, 2,329, 2,480 | 1,869, 1,671, 1,727 | 0.70 to 0.74 |
| `peak.json`, 150/s, 8 s | 6,536, 5,745, 5,102 | 5,475, 3,963, 3,666 | 0.69 to 0.84 |

At `one_machine_tuned` on all 32, one run each. Other work took up to a quarter of the machine:

| Workload | Commit | Generator, fabric, µs | Result |
|---|---|---|---|
| `short.json`, cut to 15 s | `68cb258` | 803, 871 | Passed with no error, at a p99 wait of 837 ms |
| `short.json`, whole | `4805b7b` | 870, 860 | Failed: 9.6% were shed, at the first limit of 2 s |
| `peak.json`, cut to 20 s | `68cb258` | 4,616, 4,744 | Failed: 46% of questions, nearly all refused as overloaded |
| `peak.json`, cut to 12 s | `a198bf2` | 5,194, 5,202 | Failed: 65% |

On `peak.json` a fifth of the generator is new connections, a sixth reading chunks, and a tenth the scheduler.

## A third pass

At 5,000 questions a second the generator took 2,735 µs an answer, and with the fabric it filled 32 vCPUs. The aim was 40 to 50% less. **It was missed.**

A profile with the kernel, of `peak.json`'s traffic at 600/s on six cores (`ab1a019`):

| Part of a process of phones | Share |
|---|---|
| Reading chunks: the kernel 6, TLS and HTTP 6, our layers 7 | 19% |
| New connections, with their closing | 19% |
| HPKE, three times | 8% |
| Thirteen Ed25519 signatures | 8%, of which the quote's alone is 3.3 |
| The scheduler, and growing stacks | 8% |
| The rest: three HTTP exchanges, tokens, photos, the device's state | Each under 6% |

The delay line came to another quarter at that rate, and a tenth at 4,000/s. No function took over 3%. A chunk passes about forty objects, which have all left the caches in the 150 ms since the last.

The host's speed drifts by a quarter within a minute. So where we could, two processes in one run differed in one thing. Two that were the same took 2,703 and 2,704 µs.
Each row is one such run, unless it says otherwise.

| Tried | CPU, against without | Kept |
|---|---|---|
| One processor in place of three, at 300/s | 0.81, with four times the wait | No, but see the next row |
| One process on 2, 3 or 6 processors, against two on 3 each. Separate runs, each divided by its fabric's CPU | 0.82, 0.85, 0.98 | **Yes** |
| Smaller frames under the signature checks, a cheaper filler for questions, less parsing | 0.98 | Yes |
| The quote's signature in IFMA lanes | 3.3% of the profile became 1 | Yes |
| Later chunks read once a millisecond, by a poller of our own (`experiments/generator`) | 1.05 | No |
| Profile-guided optimisation | 1.03, 1.04 | No |
| The program's code in huge pages | 0.95 to 1.00, in five runs | No |
| `SCHED_BATCH` | 0.99, with three times the p99 | No |

**What costs is an idle processor, and not a small process.** While one is idle, each packet wakes a thread on a cold core. A process now keeps as many as are busy,
plus the square root of that, and a heavy load gets processes of 7,000 connections, so that the spare ones are few. Light loads keep their small processes,
because a whole outage would otherwise use up a process's open files.

The first version went by CPU time alone. On a full machine its threads waited for cores 40% of the time, so it asked for too few and fell seconds behind. Lateness now counts as load.

We expected the most from the poller: it saves each chunk a wake-up and a read that finds nothing. But a busy process already takes several chunks at each wake-up,
and the poller's own hand-off cost more than it saved.

**Collections were in the p99.** At 500/s one came each 9 s and lasted 72 to 113 ms, most of it in assists. That is a hundredth of the time, and a question is exposed twice,
as it leaves and as its answer comes. With four times the garbage, warm text's p99 went from 33 and 34 ms to 20 (one run). The price is 1 MB for each connection, 4 GB a process at `one_machine_tuned`.
A run of under 30 s may now see no collection at all, which flatters its CPU by about 1%.

Each commit's own drill, in turn: `peak.json` without events at 500/s for 20 s, on six cores of a machine that was full of other work. The old one had two processes and the new one had one,
since at 5,000/s they have 13 and 4. The fabric differs too.

| | `ab1a019` | `e9da749` |
|---|---|---|
| Generator, µs an answer | 3,155, 3,190, 2,595 | 2,633, 2,812, 2,825 |
| Fabric, µs an answer | 4,436, 4,651, 3,657 | 4,266, 4,642, 4,624 |
| Their ratio, which takes out the host's drift | 0.71, 0.69, 0.71 | 0.62, 0.61, 0.61 |
| p99 added wait of warm text, ms | 79, 54, 74 | 34, 52, 42 |

At `one_machine_tuned` itself, cut to 15 s with no events, the machine was never free of other work, and **no run passed**:

| Commit | Other work, at the start | Generator, fabric, µs | Result |
|---|---|---|---|
| `d9142d5` | About five cores | 2,526, 2,634 | No error, but 5 s late at p99 |
| `3b5af9f` | About ten | 2,793, 2,912 | 5% were shed |
| `3b5af9f` | About five | 2,301, 2,569 | No error. Added wait 158 ms at the median and 811 at p99, with an eighth of the machine idle |

A generator that has fallen behind costs a fifth more. In one run at 5,000/s beside other work, its clients' second requests took 8% of its time, their watchdogs 4% and collections 9%.

## Not measured in the first pass

Lateness at 15,000 short or 5,000 chat questions a second. The machine was shared, and threads waited five to twenty times as long as they ran.
Four runs of `rollout.json` at `one_machine` fell behind there and were stopped. The same timeline passed with 2,000 nodes at a fifth of the rate.
