# Judging a question once

## The problem

The guards against overload caused outages of their own. A relay guessed whether a burst would end, counted all pools together, and took distance for a queue.

## Relays

A refusal now books the next second that has room, and names it in `Retry-After`. The phone's deadline decides whether to wait. All figures here are from the model in `admit/crowd_test.go`, with the phone's real state machine.

| Rule | Failed in a tenfold burst of 4 s, of about 13,700 |
|---|---|
| Wait a second, or give up | 5,313 |
| A book that shrinks while new questions get in | 130 to 222. Early places are sparse, so it forgot real bookings |
| A book that closes while more begin to wait than end | 0 to 178. It closed just after the burst |
| **A book that closes only while new questions exceed the capacity** | 0 in seven seeds of eight, and 1 in the other |

At three times the capacity for 25 s, 0 or 1 of 21,000 refusals takes over 2 s. Goodput is 0.90, where it was 0.92.
**The cost:** a question from the first seconds of a lasting overload may wait 26 s for its answer, where it waited 16 s or failed. While the book then empties, nearly all new questions are refused.

A phone once gave up at its seventh refusal, which failed a few that had time left. We first let every question shorten its waits near its deadline. In `busy-devices.json` those then reached full nodes with 3 s to go, and 55 failed at the deadline. Now only a question that has waited 8 s does so.

We kept stated priorities, the valve and the limit on handshakes. A booked question must be able to say that it has waited, and the other two were tuned on real starved relays, which the model does not replace. So this change adds code, where it was meant to remove some.

## Pools

| Who refuses a full pool's questions | Verdict |
|---|---|
| The relay, told the pool by the phone | It would learn which model each user asks |
| The phone, told the full pools by the relay | A relay could name any pool, and learn the model from whether the phone went on |
| The gateway, at the bundle | That is after the draw, so it counts toward the steering alarm, and must not end the question early |
| The gateway, asked about one pool before the draw | Built first. It [learnt the pool](bugs/room-request-names-its-pool.md) of questions that never named a seat |
| **The phone, told every pool's room by a gateway before the draw** | Shipped. A relay says only that some pool is short, and can neither read nor choose the reply |

We also booked places in pools, twice, and undid it. The workloads count an answer in the window in which it was asked, so serving the first seconds' questions in order starves the next window.

| Code | Goodput in `overload.json`, which needs 0.8 | In `busy-devices.json`, which needs 0.7 |
|---|---|---|
| Before | 0.835 | 0.817 |
| Each refusal books | 0.733; 0.687 | 0.609; 0.589 |
| Only a phone that will wait books, and the longest wait shrinks slowly | 0.667, and refusals took 2.4 s | 0.587 |

Other work shared the cores in all of these runs, most in the last row. A shortage is therefore still left to the nodes for 10 s, and **a question from those seconds can fail late**: `world.TestKnownIssueAQuestionFromTheOnsetOfAShortageFailsLate`.

## The workloads

Each ran three times on `fb707b28`, unchanged and at `small`, on six cores of a machine whose other cores were busy. All twelve runs passed.

| Workload | Goodput | p99 refusal, in ms |
|---|---|---|
| `overload.json`, which needs 0.8 and 250 | 0.823; 0.858; 0.840 | 228; 180; 155 |
| `busy-devices.json`, which needs 0.7 and 2,000 | 0.772; 0.786; 0.769 | 18; 13; 14 |
| `busy-nodes.json`, which needs 0.7 | 0.940; 0.945; 0.945 | No such row |
| `faults-in-overload.json`, with `--probes 0.1` | No such row | No such row |

`overload.json` has little to spare in either row. One run of `busy-devices.json` just before requests for room [stopped naming a pool](bugs/room-request-names-its-pool.md) gave 0.834. That change alters no verdict, and we did not trace the difference.
In one run of `faults-in-overload.json` from then, 4,847 of 102,649 failures took over 2 s, so **not every question that fails does so quickly**.

## What stays open

| Fault | Why |
|---|---|
| A nearly full relay's goodput can halve | The model does not show it: from 1.0 to 2.0 times the capacity, goodput over 70 s is 0.94 or more, on `dd575e06` too. Only `experiments/relay/saturate.py` has, so it has no test |
| Full nodes raise the steering alarm | The test's honest gateway sends what a lying one would. See [the attempt](bugs/overload-raises-steering-alarm.md) |
| A cold start costs over one phone in ten a redraw | We traced the 19 paid moves of three plays with 30 phones. Seven left a dropped seat before the pool was at its floor, and asked no gateway. Six had just got a bundle from a seat that was not yet listed again. Six left seats that a gateway had blamed, late in the start. Only holding those at dead seats, beside live ones, would save their redraws |
