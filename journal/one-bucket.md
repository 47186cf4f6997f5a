# One bucket, and a door for hellos

## The problem

At `3c689641` the p99 added wait was 27 ms at two thirds of capacity, and 4.8 s at 108%. At twice the capacity fewer questions were answered than at 130%, and some refusals took 18 s.
Phones hedged after 65 ms, hellos shared a socket with admitted work, and a refusal postponed load without shedding it. Three guards took turns in 1,077 lines: a valve, a limit on handshakes, and a judge of severity.

A first sketch had one bucket and final refusals. Its refusals were quick, but it kept only 82% and 72% of its capacity at two and three times the load, and had no fairness.

## What shipped

[The relay's page](../docs/protocol/relay.md#overload) has the rules. One load steers one bucket, and a priority only says how much of the bucket a caller must leave. `admit` has about 840 lines, where the aim was 700.
Fairness among sources and the shortage of nodes kept their rules, and are 242 of those. The loops also lost their 66 lines of reading ahead.

## Booking or a final refusal

These are the phone's real state machine against two relays, in the model of `admit/crowd_test.go`. `experiments/admission/policies.patch` has both losers.
Each cell is the share of all questions that failed, and the p99 wait for admission in the trouble's last quarter.

| Trouble | Always final | Booked up to 27 s | **Booked until a backlog has stood for 10 s** |
|---|---|---|---|
| A stall of 3 s | 22%; 0.4 s | 0; 5.1 s | 0; 5.1 s |
| 3 times the capacity for 2 s | 21%; 0.15 s | 0; 5.7 s | 0; 5.7 s |
| 6 times for 4 s | 62%; 0.17 s | 0; 22 s | 0; 22 s |
| Twice for 10 s | 31%; 0.19 s | 0; 13 s | 0; 13 s |
| 1.1 times for 40 s | 6%; 0.15 s | 0; 8.6 s | 8%; 0.15 s |
| Twice for 40 s | 45%; 0.15 s | 24%, and 891 failed late; 25 s | 47%; 0.14 s |
| 3 times for 40 s | 64%; 0.15 s | 50%, and 704 failed late; 24 s | 65%; 0.14 s |

The mixture fails nobody in a burst, and gives a plateau short waits. Booking alone fails fewer on a plateau only because it works off 27 s of backlog afterwards.

We first counted every second with a backlog toward the ten. A stall of 3 s then failed 126 questions, and a burst of 2 s failed 138, because their backlogs took over 10 s to drain. So a backlog stands only while it is not draining.

## One relay core, step by step

`experiments/tail/trace.py` played `peak.json` in steps of 20 s, with one relay on a core of its own, and all else on seven cores of a busy guest. Each row is one run, and adds to the row above.
The figures are of each step's last 10 s: answers a second, and the p99 of warm text answers in ms. With one relay, today's phones make no second try.

| Code | 1,400 a second | 2,400 to 2,600 | 3,600 to 3,900 | Refusals' p99 there |
|---|---|---|---|---|
| `3a5459eb`, before | 1,298; 10,282 | 665; 12,714 | 982; 453 | 22 s, and 295 ms |
| One bucket that aims at 85% CPU. Neighbours took a quarter of the relay's core | 466; 10,062 | 646; 404 | 678; 231 | 226, and 181 ms |
| A socket for hellos, and TCP held for 100 ms. The run outweighed its neighbours | 1,215; 5,779 | 939; 111 | 830; 105 | 91, and 124 ms |
| Today's phones, 96% CPU, and every TCP handshake made in a burst | 1,446; 2,291 at 1,500 | 870; 344 | 1,292; 324 | 236, and 418 ms |
| 90% CPU, and TCP handshakes rationed only at three times a full load | 1,387; 1,516 | 540; 12,607 | 846; 149 | 11 s, and 118 ms |
| **TCP handshakes always rationed, one brief wait for a question, and a later haste** | 1,347; 2,351 | 1,066; 167 | 1,029; 204 | 119, and 138 ms |

The neighbours changed between the second and third rows, so we cannot say what the second socket gained by itself. At 1,400 the relay is about full, and those waits are booked ones.
In the third row a refused hello cost about 20 µs by `perf`, and TCP handshakes that phones then left cost 8% of the core.

## On 32 quiet cores

One run each, on a guest of AMD EPYC, before the last change to the haste.

| Run | Result | Aim |
|---|---|---|
| `knee.json` at `one_machine`, on 8 shared cores: goodput at 4,800 and 7,200 a second, of a most of about 2,450 | 0.83 and 0.84 | **0.9** and 0.8 |
| Its p99 of answers; of chunks; of refusals, in ms | 215 and 322; 93 and 109; 139 and 210 | **150**; **100**; 1,000 |
| One relay core, which answers about 1,100 there: answers a second at 3,400 and 5,100 | 782 and 736 | |
| Its p99 of answers; of chunks; of refusals, in ms | 80 to 293; 34 to 38; 57 to 80 | 150; 100; 1,000 |
| `cuts.py peak:5000:200:30`: warm p99 | 138 ms, and none of 141,611 failed. It was 2 to 4 s | 150 |
| `cuts.py mobile:4000:200:30`: the first row's warm p99 | 227 ms, and 1 of 114,742 failed. It was 4 to 14 s | 1,000, and then **150** |
| 4,000 a second with the fabric on 20 cores, while the host stole a tenth | 162 to 252 ms in each 5 s | **50** |
| 3,000 a second in a rollout, with 50,000 refetches in 40 s, 2,000 a second at first. The host stole 9% | 26 to 101 ms in each 10 s. Nothing failed, and no refetch either | 150 |

With deadlines only 12 s beyond their answers, some booked questions failed late: on the one relay, 342 a second in the first 10 s at 1,900, with a median of 8.5 s.
Aims in bold are missed. The cut rollout did not finish in its 40 s, which says nothing of the waits.

At `small`, on three cores of a busy guest, `knee.json` gave goodputs of 0.82 and 0.85, and p99s of 213 and 479 ms. The waits grew through the last step. We think that the short limit on the lag had used up its 30% and given way to the long one, but did not trace it.

**What limits the goodput.** A refused question is about 2.7 hellos: its `Prepare`, and a try at each of two relays. At three times the capacity that is over five refusals for each answer, at 20 to 37 µs each, beside 700 to 1,100 µs for an answer at the relay.
An admitted question also costs more than before the overload, since its `Prepare` was refused. We kept the second try, because one lying or limping relay could otherwise end a question.

**What limits the wait.** Where all roles share full cores, each of a question's dozen hops waits for one. On three cores, a relay's lag of 10 ms gave a flat goodput of 840 to 950 a second, at a p99 of 315 to 354 ms.
A lower limit buys wait with goodput, and both already miss. At 4,000 a second on 20 cores the fabric takes 14.5 of them, about 35 threads wait for one, and next to nothing is refused. So that row needs less CPU an answer, and no admission can give it.

## The workloads

Each ran unchanged, once unless the row says otherwise, on eight cores of a busy guest. Those of surges had `--probes 0.1`.

| Workload | Verdict |
|---|---|
| `attacks-in-overload`, `busy-nodes`, `dead-relays`, `rollout`, `faults`, `departures` | Passed |
| `surge`, `faults-in-overload`, `three-surges`, `busy-devices`, `overload`, `short`, `chats` | Passed before the last change to the haste. The first two also passed on a draft. `overload` had a goodput of 0.89, and refusals of 103 ms, and passed again afterwards |
| `surge`, with the phones and nodes of `3c689641`, and this admission patched into its relays and gateways | Passed. None ended as `offline` |
| `mobile` | Failed, with 101 and 156 ms for limits of 90 and 150, while unit tests ran on its cores. Passed without them, with 85 and 145 |
| `zone-loss`, which has no scale under `one_machine` | **Failed** its waits, with 1,202 and 983 ms, and no question failed. The cores were full before the cut, with a p99 of 360 to 720 ms, so it needed a run on 32. There `d1d5a95e` passed, in one run: 976 ms in the cut's first 10 s, then 43 to 85, while the host stole 10%. None of 168,349 questions failed, and phones made 9,883 redraws |

**On one core at 13 times the load, the draft answered about 80 a second,** where [earlier versions](admission.md#on-one-core-at-thirteen-times-the-load) had 136 to 246 with other drills. The relays sat at their least rate, and refusing took their share of the core. We made no run of the old code beside it.

**The drill's phones** shed nothing in any run of `knee.json`, which gets a process for each 3,000 questions that can be open. One process of light phones carries about 1,100 questions a second, and sheds beyond that whatever cores are idle.
A second processor for a late one gained 4%, and was dropped. The cure is more `--shares`.

## A sound relay that refused

A review played relays that can carry all that they are offered (`admit/sound_test.go`), and put back the tests of a queue behind the gate (`queue_test.go`). Each row is of the model, and passes now.

| Story | What happened | Cause, and cure |
|---|---|---|
| Every turn and every datagram is 75 ms late | 4% were admitted | The whole lag counted. Twice the process's wait for a turn is now put down to the machine, as at `3c689641` |
| A stall of 20 s, and then a lag of 8 ms | 3% were admitted, for good | The short limit applied down to 70% of the rate, which was under the least rate. The lag that is left at that floor is now taken as uncured |
| A stall at the start, on a machine whose waits never fall under 60 ms | 12% were admitted 10 s later | Only a load under a half hurried the rate. Two seconds under a full load now do, more slowly |
| A hiccup every 1.7 s | Final refusals after 14 of them | One refusal counted as a backlog for 2 s. While the book is open, only a backlog or half a second does |
| Ten times the load for 8 s | Final refusals 2 s after its end | The rate's own recovery counted toward the ten seconds. It no longer does |
| A pause of 5 s, and then 2,000 resumes in a second | 98% were refused | Each measure shows one pause in a different tick, so it passed for a standing wait. Begun work now gets five ticks |
| Full gateways behind an idle relay | Each TCP connection was held for 400 ms | Holding cures only the relay's own load, so it now needs that |
| Twenty times an issuer's capacity | Its queue was still 0.6 s long after 15 s | Any fall of the load, however small, stopped the rate's fall |

Two real fleets then took 150 questions a second side by side, each on one core that it shared with two endless loops and a guest's load of 300. Of about 6,000 questions, 770 failed before all but the last cure, and 1 with them.
That is one run each, and the neighbours differed. On the same guest `faults-in-overload` answered 11,413 questions before the cures, beside 11,532 at `3c689641`. But 138 ended as `offline`, against 24, and 185 answers were cut at their deadlines, against 24. Both generators ran 4 s late, and we did not trace those.

**The excuse alone made an overload worse,** since a fleet that shares its cores makes its own turns late. These are cuts of `knee.json` on one core that carries about 290 a second, each beside the code before the cures. That code's own figures varied by a third from run to run.

| Code, adding to the row above | Near the capacity | Answers a second at 600 |
|---|---|---|
| An excuse of up to 150 ms | At 300, a storm of TCP dials, and 71 failed a second. Before: none | 83 to 158. Before: 88 to 219 |
| At most 100 ms, and a late relay refuses early copies and holds TCP dials | At 248, a p99 of 222 ms. Before: 903 | 201 to 246. Before: 319 to 334 |
| Once a backlog has stood for a second, the whole lag counts for a trial of 3 s | At 292, a p99 of 0.7 to 1 s, and none failed. Before: 7.9 s, and 16 to 110 failed a second | 205 to 248. Before: 223 to 264 |
| **The floor of a deep overload creeps up, as it did** | At 312, a p99 of 375 ms. Before: 3,605 | 177 to 260. Before: 192 to 247 |

With all of these, `surge` and `faults-in-overload` passed on eight cores of a busy guest, in one run each. The second answered 14,428 questions, and none ended as `offline`. An earlier `surge`, after the first row, failed while its generator ran 8 s late.

## The knee after the cures

`knee.json` ran once more at `one_machine`, at `d1d5a95e`, and its waits beyond the capacity were three to four times those above. So that code then ran in turn with `434e72a0`, the last commit before the cures, on one guest of 32 cores whose host stole about 0.1% at most.
Cells give the figures at two and three times the base rate. Every run failed its waits, and none broke a promise.

| Code | Goodput | p99 of answers, ms | Of chunks | Of refusals | Answered in all | Broken at their deadlines |
|---|---|---|---|---|---|---|
| After the cures, on another guest that lost 3.5% | 0.97; 0.97 | 951; 825 | 207; 194 | 340; 453 | 220,462 | 183 |
| Before | 0.90; 0.89 | 243; 388 | 96; 93 | 166; 175 | 235,530 | 22 |
| After | 0.99; 0.93 | 751; 903 | 210; 226 | 316; 529 | 255,822 | 86 |
| Before | 0.95; 0.87 | 485; 344 | 103; 103 | 207; 176 | 251,332 | 17 |
| After | 0.89; 0.91 | **13,010**; 699 | 162; 179 | **16,720**; 262 | 260,017 | **885** |
| Before | 0.98; 0.90 | 213; 226 | 91; 80 | 157; 159 | 242,459 | 6 |
| After | 0.94; 0.92 | 651; 619 | 165; 178 | 274; 324 | 245,753 | 25 |

**What ships waits two to three times as long in a lasting overload, and breaks more answers.** It answers 4% more. Up to the base rate the two are alike. In three runs after the cures, 1, 1 and 4 questions also ended as `deadline`, and none did before.

We did not bisect it, and the gateway's window also lies between the two commits. Our guess is the excuse for a late machine: on shared cores an overload makes its own turns late, so the relay lets a longer queue stand.
In the run of 13 s, nearly all who asked in the first 30 s above the base rate were answered, so we think that places were booked for far longer than ten seconds. We did not trace why.
All these runs came before [the relay timed its datagrams on the kernel's clock](bugs/a-clock-that-leads-the-kernel.md).

## Wrong guesses

- **That a burst can afford every TCP handshake.** Once hellos wait 150 ms, cold phones all dial TCP. With 2,200 such handshakes a second the loop went 400 ms without a turn, which sent more phones to TCP.
- **That a booked question which is refused again may come back in 200 ms.** They then made up to six refusals for each question, and the relay did little else for 12 s.
- **That the rate should fall for as long as the load is high.** After a burst it fell while the queue was already draining, and places were booked by that rate: a burst of 2 s meant waits of 24 s.
- **That the load may be linear in the CPU near its aim.** At 89% busy it read 0.17, so the rate hurried past the capacity.
- **That one limit on the lag would do.** One that is short enough for a plateau refuses a light load on any busy machine. So the short one applies only while most are refused anyway, and may cost only 30% of the rate.

## Not built

- **A core for hellos.** They have a socket, and at most half of a full loop. A thread of their own would add a hand-over to each admitted handshake, and a relay with one core has none to give.
- **Waits in milliseconds.** Phones of `3c689641` take any other phrase as a reason to try TCP. A wait of 0 s asks today's phones for 200 ms, and those for a second.
- **CPU in the fleet's simulation.** Simulated machines take no time to compute, so only waits at the gateways load a relay there. The model in `crowd_test.go` covers the rest.

## Tests that changed

| Was | Is |
|---|---|
| `valve_test.go` and `handshakes_test.go`, of mechanisms that are gone | `TestEachKindOfLoadLowersTheRateUntilItEnds`, `TestAPauseOrAShortQueueIsNoReasonToRefuse`, `TestALoadThatIsNotOfItsMakingLeavesALightOneAlone`, `TestTheRateReturnsSoonAfterALongStall`, and the crowd's tests |
| `TestAShortQueueIsNoReasonToRefuse`, and the case "a machine that is always late" | `TestAPauseOrAShortQueueIsNoReasonToRefuse`, and `TestAMachineThatIsAlwaysLateRefusesNobody`, whose turns are late too, and which adds `new` questions |
| `TestLoopsThatGoOnLagging…`, `TestLoopsThatFallBehindRefuse…` | `TestRefusalsBookPlacesForTenSecondsAndAreThenFinal`, `TestCopiesGiveWayFirstThenSpareCallsThenNewQuestions` |
| `TestAServerShortOfCPU…`, `TestAServerThatCannotAcceptInTime…`, `TestOnlyAStandingShortageOfCPURefusesQUIC`, `TestAResumeOverTCPPassesWhenever…`, `TestAFloodKeepsOutNoResumeOverTCP` | `TestAStormOfTCPConnections…`, `TestAQuestionThatWasLetInIsNotJudgedAgain`, `TestARelayWhoseGatewaysAreFull…`, `TestALateResume…`, `TestAFloodOfNewQuestionsKeepsOutNoResume` |
| `TestTheRateReturnsSoonAfterALongStall` allowed 2 s | Looser: it allows 4 s, since a quicker haste overshoots a relay's capacity |
| The crowd's capacity was all of the CPU | It is the 90% that a relay aims at, so loads and goodputs are a tenth lower in absolute terms. The limits are the same. At the old loads the model keeps 0.76 of the CPU for answers, where 0.85 was asked, and three of its tests fail. That is the price of the room for bursts |
| `TestKnownIssueQuestionsFromTheOnsetOfASurgeAreRefusedLate` | An ordinary test, with the same story and bound |
| `loop/backlog_test.go`, `TestALoopHasCaughtUp…`, `quic.TestAServerWithABacklog…` | `TestAFloodOfHellosSharesNoQueueWithAnOpenConnection`, `TestHellosAndOpenConnectionsEachGetHalfOfAFullLoop` |
