# Cold memory, and a second processor

## The problem

`peak.json` at 5,000 questions a second fills a 32-vCPU machine that it shares with the phones, and needed 35 to 40% off the fabric's CPU to pass.
This work took off **12%** (7% on `short`), so it does not close that gap. [Two earlier passes](server-cpu.md) had left the profiles flat.

## Where a relay's time went

`perf` on a 32-vCPU AMD EPYC (Zen 5) guest, `peak` at 4,000/s on 200 nodes, before this work. Other tests held about four cores. An answer took 1,338 µs at the relay.

| Share | Of |
|---|---|
| 30% | Writing middle chunks, about 24 µs each. Two thirds is the kernel, which on one machine also does the phone's half of TCP |
| 13% | Reading links, and writing first and last chunks |
| 24% | Reading requests, forwarding them, serving views, closing |
| 15% | Handshakes and accepting |
| 7% | The scheduler |
| 7% | Collecting garbage, much of it scanning stacks, and growing stacks |

A chunk's functions do almost nothing, yet thirteen of them took about 1% each. Each follows one pointer into memory that was last touched 150 ms before.
A chain of such loads took **657 ns a step** in this guest, and 385 ns on huge pages. A node is the same case throughout: it wakes 25 times a second, and finds its code gone from the caches.

## What ships

Runs on this machine differ by 10%. So most changes were judged inside one drill, with some processes of a role on each variant. That is good to about 5%.

| Change | Seen |
|---|---|
| A processor is added at 75% busy, not 50%, and a starved server no longer doubles its threads without end | The table below |
| A reply holds what a middle chunk needs, and a socket writes straight to its descriptor. A relay lets garbage reach twice its live memory. Stacks grow in one step | Together, one run: relay 0.92, gateway 0.94, node 0.94. A relay's resident memory rose from 111 to 144 MB |
| A node's pacer waits on a timer descriptor | A runtime timer woke the thread twice and the monitor thread several times. The monitor thread fell from 3% of a node to under 1.5% |
| The platform moves the frozen binary into huge pages | Nodes 684 and 696 µs, against 777 to 796 in the runs between, inference included |
| All of a drill's nodes run one frozen copy, not one for each platform | Nodes 0.84, with a shared file standing for it. **This gains nothing where a node has its own machine** |

A second processor costs far more than the scheduler's share of a profile. Requests that came together no longer share a write, and their memory moves between cores.
One relay at 700/s took 1,028 and 1,008 µs an answer on one processor, and 1,221 and 1,235 on three.

The rest is from a 32-vCPU AMD EPYC virtual machine without AVX-512 IFMA that ran nothing else, though its host had other guests. Variants ran in turn, and each cell gives every run.
Here `peak` is at 2,400/s with answers of at most 300 tokens, and `short` at 5,000/s. The commit is `8451466`.

| | As it was | 75% busy: **ships** | Commits 1.5 ms apart, not 0.5 |
|---|---|---|---|
| `peak`: gateway, µs | 784, 812, 797 | 664, 622, 653 | 808, 818, 795 |
| Relay | 1,375, 1,420, 1,400 | 1,242, 1,155, 1,205 | 1,518, 1,471, 1,407 |
| Ledger | 491, 440, 490 | 492, 485, 508 | 392, 391, 397 |
| p50 wait, ms | 7.0, 10.5, 7.4 | 7.1, 6.5, 6.7 | 9.7, 9.6, 8.1 |
| p99 of warm text | 15.9, 32.9, 17.8 | 16.2, 15.5, 15.8 | 37.2, 28.6, 19.4 |
| `short`: ledger, µs | 258, 244, 178 | 239, 255, 255 | 166, 166, 174 |
| p99 wait, ms | 14.2, 14.9, 261 | 17.6, 13.3, 13.2 | 15.4, 16.1, 39.5 |

The host was busier during the first and third columns, which flatters the second's waits. The longer gap saves a twentieth of the fabric at best, for about 1 ms of every wait, so it was left.

## Old and new

`blindlot-drill run w.json --scale one_machine`, with no events, replays within 2 s, and 10 s scored after 13 s (`short`: 6 s). No question failed.
`9743841` holds other work too, notably a cheaper generator, which shortens the waits.

| Workload | Fabric µs, `ab1a019` | `9743841` | p99 wait in ms, `ab1a019` | `9743841` |
|---|---|---|---|---|
| `peak`, 1,200/s | 6,023, 5,197, 5,019 | 5,032, 4,551, 4,412 | 28.6, 14.6, 14.3 | 15.1, 14.0, 13.1 |
| `peak`, 2,400/s | 4,664, 4,653, 4,709 | 4,363, 4,013, 4,102 | 97.0, 17.0, 31.6 | 17.8, 16.6, 21.6 |
| `short`, 5,000/s | 2,106, 2,079, 2,092 | 1,955, 1,989, 1,927 | 18.9, 23.9, 31.1 | 13.7, 23.9, 13.7 |
| `short`, 8,000/s, which saturates that machine | 1,712, 1,712, 1,751 | 1,630, 1,685, 1,655 | 215, 452, 800 | **803, 2,294, 1,246** |

| Median µs an answer | Relay | Gateway | Node | Ledger | Issuer |
|---|---|---|---|---|---|
| `peak`, 2,400/s | 1,518 → 1,287 | 810 → 672 | 823 → 650 | 460 → 501 | 1,009 → 925 |
| `short`, 5,000/s | 282 → 233 | 435 → 423 | 355 → 313 | 231 → 250 | 775 → 716 |

The issuer's code hardly changed, so some of each gain is a less crowded machine. The photos' tail moved within the noise: their p99 at 1,200/s went from 34, 21 and 16 ms to 28, 18 and 20,
and at 2,400/s from 82, 20 and 38 to 37, 25 and 27.

The saturated row is worse, and the cause is not established. The generator was hundreds of milliseconds late. It is not the rule for processors: minutes later `9743841` gave
333, 529 and 216 ms with the old rule, and 217, 389 and 118 with the new.

## Near saturation

We compared `ab1a019` with the last code, `fe4cb46`, once more, with a new seed and 12 s scored (`short`: 10 s). They ran in turn. No question failed.

| Workload | Fabric µs, `ab1a019` | `fe4cb46` | p99 wait in ms, `ab1a019` | `fe4cb46` |
|---|---|---|---|---|
| `peak`, 1,200/s | 5,193, 4,697, 4,945 | 4,355, 4,417, 4,887 | 15.4, 13.6, 15.0 | 13.6, 14.1, 23.9 |
| `peak`, 3,400/s | 3,939, 3,745, 3,822 | 3,547, 3,615, 3,586 | 893, 718, 13,877 | 1,647, 124, 73 |
| `short`, 7,500/s | 1,775, 1,744, 1,751 | 1,675, 1,679, 1,700 | 599, 569, 583 | 773, 1,192, 278 |

The CPU gain shrinks to 4-6% as the machine fills, perhaps since queues then make batches for the old code too. The two commits' waits overlap in every row, so no gain in them is shown.

## Why a machine with idle cores is slow

At 4,000/s the p99 wait was 120 to 330 ms **with a quarter of the cores idle**. A trace of context switches showed five or so busy threads of phones and relays queued on one core,
for 27 ms at p99. The other cores idled in slivers of 80 µs, which we think are too short for Linux to move work to them. This kernel is also set to pack tasks onto few cores.

| Tried on the running processes | p99 wait |
|---|---|
| Servers at nice −10; slices of 0.2 ms; `SCHED_BATCH`; phones and servers on separate cores | Within the noise: 122 to 178 ms on the whole machine, and `SCHED_BATCH` no better on seven cores |
| `SCHED_FIFO`, on seven cores | No better, for a quarter more CPU |
| Cores of its own for each relay and each process of phones | Seconds, beside other tests: one busy core holds a whole process back |

## Dead ends

- **Huge pages under the heap** saved 3 to 7% in gateways, nodes and the ledger, and 1 to 4% in relays. Go offers no way to ask for them, and a first touch can stall for 10 ms in a guest.
  A private huge copy of a server's code cost 4 to 11% *more*, since processes stopped sharing it. Huge pages under its file changed nothing.
- **Napping between turns** (400 µs), and **holding chunks 5 ms** at the gateway, saved nothing on a busy machine. Its queues already make the batches. We had meant to turn both on when CPU is short.
- **Twelve small relays in place of three** took 1,020 to 1,140 µs at 5,000/s, against about 1,190, and the run was still a second behind.

Not built: connections without goroutines, which by the profile would save about 7% more of a relay, for a poller of our own on each system.

## What is left

A relay's 18 sends and half a handshake for each answer, in the kernel and in `crypto/tls`. On `short`, two oblivious requests and three synced votes.
