# What waits behind what in a relay

## The problem

After [the last changes](relay-turns.md) a relay took 1,079 µs an answer, the warm p99 was no better than `68e117b`'s, and [at three times its capacity](priorities-in-overload.md) a relay kept about half of its goodput.

| Aim | Result |
|---|---|
| 90% of the goodput at three times the capacity | 0.89, 0.99 and 0.92, from 0.35 to 0.49. That depends on [what counts as the capacity](#one-core-in-a-surge) |
| The rest refused within 2 s | Within 0.3 s at p99, **except in a surge's first three seconds**, where it is 10 to 19 s |
| Twice the release's questions on a core | **Missed.** No gain in capacity shows |
| A shorter warm p99 | A first byte's wait in the relay fell by about two thirds at p90. The whole wait was not timed on a quiet machine, except on one busy core, where it did not move |

## Overload

We first shared one core between a relay and busy loops, and traced it. A QUIC refusal took about 13 µs: 4 for its keys, 5 to send it, and the rest to receive the hello and its copies. At three a question, that was only about an eighth of the CPU.

But the loop's lag stood at 100 to 250 ms, and each refusal waited in that queue. Meanwhile phones dialled TCP and asked again. The relay refused up to 6,900 TCP connections a second, and spent 15 to 19% of its CPU on accepting and greeting them.

So a loop that is 50 ms behind now reads its socket ahead, answers hellos at once, and keeps the other datagrams in order. Admission is still told the queue's wait.
A new connection's round trip then leaves that wait out, so a first probe is put off until its acknowledgement could have come through the queue. That rule was not timed alone.

Answering hellos first, by itself and from a lag of 10 ms, had one pair of runs on a third of a busy machine's core:

| 1,200 offered a second | Answers a second, by 5 s | Refusals' p99 | Questions that ended in resets |
|---|---|---|---|
| Before | 191; 273; 411 | 396 ms | 108 |
| After | 319; 361; 312 | 99 ms | 0 |

### One core in a surge

A quiet 32-vCPU EPYC guest without IFMA ran `experiments/relay/saturate.py surge 900 3750` on 18 cores, beside a rise from 525 by 50 each second on the other 14.
Runs were cut to 24 s in the first set and 21 s in the second, and answers to 500 tokens. The surge's slack on deadlines was 15 s, and then 10. Each set had its own guest, and its two commits ran in turn.

| Code | Answers that ended, a second, from 10 to 20 s | Refusals' p99, worst 3 s from 6 s on | The same from 3 to 6 s | In the rise: unanswered at 900, % | At 1,050 |
|---|---|---|---|---|---|
| Before: `0a192053` | 375; 432; 385 | 23; 20; 22 s | 24; 21; 27 s | 0.4; 2.2; 1.7 | 3.1; 3.6; 5.8 |
| First try: `f3cf393f` | 1,008; 1,038; 847 | 75; 216; 279 ms | 10; 23; 14 s | **20; 4.6; 4.8** | **31; 15; 11** |
| Before, in the second set | 410; 538; 384 | 19; 15; 15 s | 21; 21; 19 s | 0.3; 0.7; 0 | 0.3; 2.5; 0.8 |
| **Kept** | 977; 1,084; 1,011 | 266; 279; 205 ms | 19; 18; 10 s | 2.6; 0.6; 0 | **27**; 2.3; 1.7 |

We take the capacity to be 1,100, since the old code's best steps in the second set answered 1,026 to 1,147. Against the 1,250 of [an earlier set](relay-turns.md#one-core-at-saturation), the relay keeps 0.78 to 0.87.
A surge also lets few questions prepare, so its mix of work differs.

**The first try made a nearly full relay worse.** It answered hellos first from a lag of 10 ms, and also parked each 0.5 ms so that Go would poll the links. We undid both together, so we do not know which did the harm.
Either could have. A phone that is refused at once meets the same short queue at its second try, since there is one relay here. And prompt polling shortens the wait that admission excuses. That try is `experiments/relay/poll-between-runs.patch`.

**One of the kept code's three rises still gave way early,** at 1,050 a second. None of the old code's six did before 1,200. Three runs cannot say whether that is chance.
With either code, a relay that is offered only a little too much can fall to 55 to 65% of its capacity, or less.

## The first byte

A gateway's tick brings hundreds of chunks, and a loop sends them in parts so that newer work can pass. But a first output or a bundle that came *with* the tick was put off too, and left in its turn. It now goes first.

We timed a response's first write from the link's reader to its packet. Relays of different builds served one drill of `peak.json` side by side, on a machine with a load average of about 100 to 150. Each figure is the p90 of 5 s, in ms.

| Questions a second for each | Before | First bytes first |
|---|---|---|
| 330 | 0.46; 1.3; 4.8; 1.8; 1.4 | 0.17; 0.35; 0.76; 0.80; 0.49 |
| 470 | 1.1; 2.9; 3.9; 1.2; 1.9 | 0.39; 1.2; 1.3; 0.85; 0.61 |

The p99 there is mostly the wait for a core. It fell in all five intervals of the first row, and in three of the second.

A burst now also stands aside for waiting datagrams, for up to 5 ms. **No gain from that showed** through the same noise.

## CPU

At 800 questions a second on two processors, the profile is flat.

| Share, % | Where |
|---|---|
| 19; 5; 5 | The kernel: sending datagrams; receiving them; writing to links |
| About 14 | Sleeping and waking |
| 13 | `crypto/tls`'s handshakes, which also make over half of the garbage |
| 20; 11 | Our QUIC and the requests above it: receiving; sending |
| 4 | Framing chunks |
| 1 | Marking garbage |

| Change | By itself | Of a relay |
|---|---|---|
| A batch's connections and ciphers are fetched into the cache together | `BenchmarkColdChunks`: an acknowledgement went from 2.7, 2.7 and 3.3 µs to 2.2, 2.1 and 2.2, and a chunk from 2.6, 2.6 and 3.0 to 2.4, 2.3 and 2.3 | 2%, in each of two profiles side by side |
| Fewer copies in deriving keys | `BenchmarkRefusal`: from 2.7, 2.6 and 3.4 µs to 2.2, 2.4 and 3.1, in a draft that had a size wrong | Under 1% |

So a relay stays at about 1.6 times its [floor](where-the-cpu-goes.md) of 650 µs. We counted an answer's 27 packets by their frames, hoping for waste. About 17 are chunks, one is a bare acknowledgement,
and one is the `100 Continue`, which carries the request's acknowledgement. Half of one holds only a response's end. No other could go without a change to the protocol.

## Wrong guesses, and what was not built

- **That refusals had to be cheaper.** They had to be sooner.
- **That the simulated clock's tests and a starved machine were enough** to judge the first try. Only a quiet core near its capacity showed the harm.
- **`UDP_GRO`** would join the light phones' bursts. We expect a real uplink to space packets too far apart, so it would only flatter the drill.
- **One processor for longer** would save much of the waking, but a core's p99 rises steeply from 60% busy.
- **Touching huge pages ahead of the heap.** A relay takes about one new page a second while it grows. We did not measure what that stalls.
