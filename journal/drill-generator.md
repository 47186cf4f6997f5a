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

## Not measured in the first pass

Lateness at 15,000 short or 5,000 chat questions a second. The machine was shared, and threads waited five to twenty times as long as they ran.
Four runs of `rollout.json` at `one_machine` fell behind there and were stopped. The same timeline passed with 2,000 nodes at a fifth of the rate.
