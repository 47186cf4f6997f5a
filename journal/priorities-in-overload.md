# Priorities in overload

## The problem

[Two earlier entries](stalls-are-not-overload.md) traded one fault for another.

- On cores that others saturated, we failed 3,068 and 3,605 of 12,188 questions where `68e117b` failed 2,013 and 72.
- Refusals took 4 to 20 s, and a resume could be refused like a new question.
- A burst that filled the nodes for 3 s failed its excess. Waiting 10 s, as before, raised 571 false steering alarms.

The last two had one root: a relay knew nothing of what it refused. It had to treat every hello as a possible resume, and it could tell phones to give up only all at once, those that had waited longest included.

All runs here were on eight cores of a guest that other work kept busy. Each figure is one run. We traced each relay's gate once a second, with its CPU, its lag and its verdicts.

## Priorities, and a room of bounded size

A phone now [says](../docs/protocol/relay.md#overload) whether a request is spare, new, has waited, or has begun. Those that have waited go first. New ones are told to give up once about six seconds of work are waiting and more comes than leaves.
So a question is refused at once or served, and the relay keeps nothing about any phone.

| How a hello could state it | Verdict |
|---|---|
| A token in the Initial packet | quic-go takes only tokens that a server gave, and those would link visits. Not built |
| An ALPN name | The relay would have to open and parse each hello that it refuses. Not built |
| **The size of the first datagram** | One comparison. The network sees it too |

The phone's rules for the alarm and for a question that has its seat are unchanged. Such a question is now answered because it goes first, and not ended sooner.

## Why a starved relay failed

Once a loop lags by 100 ms phones hedge, at 250 ms they dial TCP too, and at a second every open answer resumes. Traces showed lags of 2 to 3 s that lasted six seconds while the relay admitted only its floor of 30 a second.

| Cause | Evidence | Change |
|---|---|---|
| A loop yielded after each 16 datagrams, behind all TCP handshakes | 1.7 s of lag where other goroutines waited 30 to 250 ms | It works for as long as its last yield took, up to 10 ms. Alone, it answered 2,095 against 1,617, in a run whose generator starved |
| Refusing began after 0.4 s | The lag was 0.5 s by then | New hellos are refused after 0.1 s |
| A phone ignored a refusal that came after its hedge | In the model at six times the capacity, goodput was 0 and never came back | It counts. Goodput was then 0.47 |
| TCP connections that phones had left got handshakes, and the valve's credit | 3,000 to 4,500 a second, and 26% of the CPU | They are held until QUIC's answer has arrived, and closed if the phone has gone |
| Accepting and closing them took 32% more, when far behind | `faults-in-overload` answered 53 a second in its surge, and 14,110 questions ended in resets | The kernel's queue is left full. It answered 129 a second, with 256 resets |
| A strained phone sent every resume down its dead QUIC connection | 28 answers broke, each after about ten resumes | The second silence opens a new one. None broke in two later runs |

Those cured real overload, and **made the saturated case worse**. There every hello waits 20 to 100 ms for the kernel, so a limit of 15 ms refused most of them and cured nothing. The relay then used little CPU, so its governor kept it on one thread, which got 0.1 of a core where `68e117b`'s relay got 0.26.
Both versions played `mobile.json` at 600 a second at once, on the same cores:

| Code | Failed, of 12,188 | `68e117b` beside it | Answers broken |
|---|---|---|---|
| The changes above | 8,687; 6,590 | 981; 0 | 0; 0, against 70; 0 |
| Also taking the process's own wait for a turn off each wait, and adding threads while a loop lags | 2,555 | 2,894 | 0, against 151 |
| **Also the mean lag of the loops, in place of the worst** | 0; 2,431 | 1; 5,111 | 0; 0, against 0; 284 |

The two changes of the second row were not timed apart. Side by side, CPU that one version wins the other loses, so this shows that we no longer give way, and not that we are twice as good.

## One relay

One relay shared a core with busy loops, and was offered `mobile.json`'s text for 25 s. Its capacity is computed from its share of the core and about 750 µs an answer.

| Code | Offered, over capacity | Answers a second, by 5 s | Capacity | p99 refusal | Broken answers | Errors from 9 s after |
|---|---|---|---|---|---|---|
| Priorities alone | 1.3 | 133 to 509 | 440 | 3.6 s | 8 | 0 |
| With TCP connections held | 2.6 | 237 to 306 | 270 | 2.7 s | 28 | 0 |
| **Final** | 1.6 | 425 to 555 | 550 | 0.5 s | 0 | 0 |
| **Final**, behind ten busy loops | 3.5 | 64 to 181 | 240 | 1.6 s | 0 | 0 |

**So 90% of the goodput at three times the capacity is not shown.** The model of `admit/crowd_test.go`, with the phone's real state machine, keeps 0.91 if a refusal costs 15 µs, and 0.79 if it costs 35. We measured about 37 µs while each refusal was sent twice, and it is now sent once.
Each excess question is refused at two relays, and twice more if it was prepared.

## Full nodes

A relay again leaves a shortage to the nodes for 10 s, and `TestABriefOrPartialShortageIsLeftToTheNodes` is `68e117b`'s. Only a device that asks often can raise its alarm in that time, and it can tell: it has questions in flight, and one has met `busy` at a second attempt.
Its new questions then say that they are waiting, and the relay holds those before their draws from the first moment.

| Six nodes of one slot, 40 questions a second from ten devices | Answered | `busy` | `steering-suspected` |
|---|---|---|---|
| Refusing all after 1 s | 293 | 961 | 0 |
| Refusing all after 10 s | 289 | 309 | 571 |
| **Holding busy devices at once, and refusing all after 10 s** | 259 | 918 | 0 |

`busy-devices.json` plays the like. On `68e117b`, 881 questions ended as `steering-suspected` and refusals took 7.1 s at p99. Now none did, but refusals took 4.1 s, so **it still fails its limit of 2 s**: 80 of 1,733 failed at their seats, after several attempts. [A later entry](full-nodes-and-late-refusals.md) has the cause and the fix.

| Not built | Why |
|---|---|
| A full node says how soon it has room | That comes after the draw. A question that gave up on it would still count toward the alarm, and sooner |
| The device holds its own questions while others wait at busy seats | One hostile seat could then stop a proxy. The relay knows whether much of the fleet is full |

## The workloads

| Workload | All its runs, unchanged |
|---|---|
| `attacks-in-overload` | Passed twice |
| `surge` | Failed once, with its phones on three cores and 8 s late. Passed twice with six |
| `three-surges` | The generator shed questions once, with three cores. Passed once, before the last changes |
| `faults-in-overload` | Passed twice. On the final code its rows held, but the generator shed questions while tests shared its cores |
| `busy-nodes` | **Failed three times.** Its rows held, but the generator shed 105 to 710 questions, each time from 20 s on. We have not found why |
| `overload` | **Failed five times**, with at most 0.65 of its capacity, on cores so busy that the control took 99 to 546 ms. `68e117b` failed beside the worst of those. A copy cut to 27 s kept 0.925 on quiet cores, and refused in 62 ms |

## Wrong guesses

- **That the loop's yield was the whole regression.** It was the first thing that the trace showed, and one cause of nine.
- **That a begun call's view should always pass.** It kept the device's view fresh, so new questions drew from it and never met the door. The test of a cold start caught that.
- **That pacing TCP handshakes would do.** Connections then went stale and were reset, and a reset also ended the phone's QUIC attempt.
- **That a full room is reason enough to give up.** In the model, a stall of 3 s then failed 735 of 5,788 questions that there was time for. The room must also be growing.

## What is left

- Refusing within 2 s and waiting out a burst of 8 s cannot both hold for nodes. A question from the first 10 s of a lasting shortage can fail at its deadline.
- Those in the room are served in no order. A few wait 20 s and then fail, or start too late for a long answer.
- A burst of over six seconds of work fails its excess, where `68e117b` kept phones waiting. At twice the capacity for 20 s, before the last three changes, it failed 785 of 6,150 and we 2,514.
- TCP connections and released phones state no priority before the handshake. Any client can claim any priority, [up to its share](false-priorities.md).
- A question that drew ahead and is then refused counts toward the alarm, as the draw's rules demand.
