# One loop for links and light phones

## Problem

On an idle guest of 32 cores, `mobile.json` at 1,500 a second had a median wait of hundreds of milliseconds, and its generator took 9 to 13 ms a question.
`peak.json` at 5,000 a second could not be played at all, since a [light phone](drill-phones.md) took 4.5 ms. The overload workloads ended with the generator out of CPU or files.

The guest was shared for nearly every figure below, and its speed drifted by a factor of two. Each is one run unless it says otherwise.

## Links

Each TCP socket had two goroutines, and each segment a closure in a heap of timers. A chunk woke three goroutines on its way to the phone, and waited for the scheduler each time.

| Option | Why not, or why |
|---|---|
| The phone's own `Read` takes from the socket and sleeps until the arrival | Still two wakings a chunk, and a runtime timer that is up to 1 ms late |
| A thread of its own that keeps its processor | Punctual, but every goroutine that it readies must be stolen by another thread, and it wastes a core of two |
| **One goroutine, with an epoll set, a timer descriptor and a wheel** | Chosen. Only it was built |

The kernel stamps each packet, and a link is at least 12 ms long, so sockets need be read only every 2 ms: the crossing counts from the stamp, and a late read costs nothing.
Packets move at the nearest half millisecond. Rounding up would have added a millisecond to two trips.
`BenchmarkRoundTrip`, with 200 links of 60 ms at work, is off by -0.16 ms at p1, +0.04 at the median and +1.0 at p99.

`mobile.json`'s traffic at 160 a second went from 15.6 to 13.0 ms of the generator's CPU an answer, while the fabric's went from 20.3 to 22.2, so the gain is about a quarter.
What is left of the link is 11 to 15% of a real phone, nearly all of it system calls. A send is dear because it wakes the relay's thread.

## Collections

A collection stalled a process for 80 ms at 100 a second, and for 90 to 270 ms at 375. Most of its work is done in assists: each goroutine that allocates must scan 64 KB, and all of them allocate.
A question is exposed at each of its trips, so one collection in 15 s set the p99 by itself.

| Change | Gain |
|---|---|
| Four times the garbage between collections | At 100 a second, in runs of 35 s that then had none: lateness at p99 from 24 to 2.8 ms, and the warm wait on the 60 ms link from 157 to 97 |
| Shares collect in turn | They had all done so within 1.3 s, on 40 threads, which starved the servers too. Not measured alone |
| One at the end of warm-up, and half as much garbage again | Not measured alone |
| Phones confined to half of the cores | None: on five cores the same wait was 147 ms with it and 97 without. Not kept |

**The wrong guess** was that memory is free. Touching 12 GB took one core of this guest over 20 s, which ran into the scored time and left the phones a tenth of their answers. The allowance is now also bounded by the cores that can touch it.
The stalls are rarer and no shorter, so a long run still has them in its p99.9.

The real client cost 7.6 ms at 1,500 a second after all this and its own gains. The aim was 3.5, **and it was missed.** Ed25519 is 16%, TLS handshakes 9, HPKE 8, allocation 8 and growing stacks 6. The drill's own code is about a sixth.

## Light phones

Their profile was flat. Handshakes, HPKE, quic-go, growing stacks and the scheduler each had about a tenth, so no cache could give more than half.

| Option | Why not, or why |
|---|---|
| Keep the shipped transport, on one processor, with reused encapsulations | About 2 ms by the profile, which is nine cores at 5,000 a second. Not built |
| TCP only, as in the first study | About a fifth of questions begin over QUIC, where they cost a relay most |
| **A TLS and QUIC client of their own, called from the loop** | Chosen. We had turned it down for fear of drift |

The client's key share is the group's generator, so the shared secret is the server's own share, in TLS and in both layers of HPKE. The server cannot tell, and computes all that it always does.
The policy is still the shipped state machine's, and now the judgement of failures is the client's too. The copy that light phones had kept lacked a case.
The one hook in the product is `seal.NewQuestionWith`. The other way was a second copy of the inner layer's messages.

At 5,000 a second, on a machine that was overloaded, a light phone took 0.85 ms: system calls 25%, collections 15%, refills of tokens 10%. The study's 0.4 ms was missed. Reading flowing answers less often would save under a tenth, and was not built.
That run failed, because the fabric took 5.0 ms an answer.

**Drift came at once.** An order of evaluation dropped every ticket, so all QUIC handshakes were full ones. Every drill passed. Only a test against the relay's front, which asks whether early data was taken, noticed.

A second fault was in the records. Light phones skipped the bookkeeping for all chunks but a question's first, so an answer that was restarted at another seat kept the old one's. The checker found it, as wrong answers, in a run that lost nodes.

Each pair below ran at the same time on separate cores of one guest, one with `--probes 0.05` and one all real. A stall of the whole guest, 2.4 s long, fell in the second and third.

| Workload | Figure | Light | Real |
|---|---|---|---|
| `peak.json` at 300 a second, 20 s | Fabric's CPU an answer, and the relay's | 10.6, 3.24 ms | 10.4, 3.16 ms |
| | Generator's, with the probes | 3.0 ms | 8.2 ms |
| The same, with the cores swapped | Fabric's CPU, and the relay's | 10.0, 3.30 ms | 9.6, 3.07 ms |
| `overlapping-faults.json` at `small` | Fabric's CPU, and the relay's | 18.5, 5.43 ms | 19.1, 5.79 ms |
| | Errors | 0 | 0 |
| | Interrupted answers | 83 | 78 |
| | Resumes | 1,749 | 1,657 |
| | Failed first attempts | 876 | 1,001 |

Only the last is not within a tenth. Such low rates are mostly wake-ups. At high ones a light process sends in bursts 2 ms apart, which may flatter a relay, and no all-real run could be made there to compare.

## Falling behind

Late work had waited only for one turn of the scheduler, which lets a goroutine in now and then however long the queue is. So open questions starved, took that for a relay's silence, and resumed: 26,563 times in 30,662 questions, in one overloaded run.
Now nothing new starts while the loop is over 15 ms late, and each round reads its sockets before it runs its timers.
With 400 questions a second offered to one core, two thirds were shed, and the rest had 0.15 resumes each, against 0.13 in a healthy run. The old rule did as well on that one core, so the storm was not reproduced there, and the gain is unproven.

`faults-in-overload.json` ran out of files, not CPU. A question to a relay that is drowning holds about five sockets, where the plan had allowed for two. It now gets more processes, and one that is short of files sheds and says so.
With `--probes 0.1` and three cores for phones, `surge.json` sheds nothing. A cut of `faults-in-overload.json` on four shed 1.6% where it had shed 36%, while other work took the same cores.
