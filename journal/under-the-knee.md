# Holding an overload just under the knee

## The problem

After [the cures for a sound relay](one-bucket.md#the-knee-after-the-cures), `knee.json` had a p99 of 0.6 to 1 s at two and three times its base rate, and once 13 s. The aim is 150 ms.

## Where the wait was

We traced `ac64f9eb` at `one_machine`: six relays and all other roles on eight cores of a quiet guest of 32.

| Offered a second | Answered | p50; p99, ms | Relays' mean lag, ms | Threads waiting for a core | Relays' cores |
|---|---|---|---|---|---|
| 2,400 | 2,350 to 2,400 | 19 to 21; 62 to 82 | 2.5 to 3.6 | 23 | 2.2 |
| 4,800 | 2,230 | 151 to 234; 497 to 698 | 15 to 20 | 57 | 2.8 |
| 7,200 | 2,180 to 2,230 | 209 to 253; 710 to 878 | 20 to 31 | 58 | 2.9 |

No role was behind: each waited for a core 5 to 10 times as long as it ran. The drill's phones were 2 ms late, beside 11 idle cores.
The relays aimed at a lag of 4 ms, and sat at 15 to 31. By the code, a lag that stood while the rate was at its floor counted as the machine's until the overload ended.
In `admit/shared_test.go` one hiccup does that: the old code's long lags go from 12 ms to 73 or more, and stay there. We did not bisect.

**Prepared questions are not the cause.** In the lasting overload, relays admitted at most 16 a second, of over 2,100. They matter in its first seconds, when 1,236 calls a second said `begun` and the lag was 211 ms.

The median added wait was about four lags and twelve turns. So a relay now aims at a lag and three turns.

## The options

Each cell is ten seconds at 4,800 a second. Guests differed, and each design ran on one.

| Design | Answers a second | p99, ms | Verdict |
|---|---|---|---|
| `ac64f9eb` | 2,230 | 497 to 698 | |
| A bare controller that aims at a lag of 4 ms, with a weak squeeze of the flow | 1,720 to 1,900 | 178 to 181 | It would refuse nearly all on a late machine |
| The same at 2 ms, with a strong squeeze | 1,750 to 1,810 | 84 to 102 | So would this. It shows what can be had |
| That, and a wait is excused once a second's work has been withheld | 1,990 to 2,230 | 461 to 1,536 | It always ended excused. We think that it counted from a rate that had overshot |
| A rest of a second that measures the machine's own wait, as BBR does | Not run there | | On three cores beside busy neighbours it answered 250 a second, where about 450 could be: only a deep cut cured the wait. That run also had the next row's fault |
| An aim may cost 40% of what was carried. A full load cuts the rate to what has just passed | 2,390 to 2,750 | 735 to 1,689 | A squeeze lowered what had just passed, so the aim always seemed to cost too much |
| **The same, but the rate is cut to what passed over three seconds, and an aim may cost 45%** | Below | | Shipped |

`experiments/admission/rest.patch` has the rest. We also counted a backlog in places and not in time, and let booked questions come back more seldom. Both failed more questions in the crowd's model.

No measure that we found tells the fleet's own queue from a neighbour's. The share of busy cores cannot, since a neighbour takes whatever a relay gives up. So what holds by construction is only a bound: a relay has an aim only while it is refusing anyway, and gives it up for ten seconds at a known cost.

## The result

These are three runs of `knee.json` at `d3936089`, on one quiet guest. Cells give two and three times the base rate. All three fail, and none broke a promise.

| Run | Goodput | p99 of answers, ms | Of chunks | Of refusals | Answered in all | Broken at their deadlines |
|---|---|---|---|---|---|---|
| 1 | **0.80**; 0.84 | 112; 80 | **187; 184** | 81; 42 | 236,157 | **9** |
| 2 | 0.96; 0.89 | **788; 903** | **142; 140** | 389; 319 | 258,614 | **4** |
| 3 | 0.98; 0.89 | **777; 620** | **237; 214** | 449; 394 | 252,162 | **27** |

| Row | Its limit, as far as we know |
|---|---|
| The wait | **Met in one run of three.** The other two look like relays that keep giving up the short aim, but those runs had no trace. Six relays share the cores. One that has given up takes what the others leave, which may make theirs fail in turn. [Trials that begin together](#two-cures-that-showed-no-gain) did not help |
| Goodput | No run had both 0.9 and 150 ms. A short wait left about a tenth of the cores idle. At twice the load relays refuse about 11,000 times a second, which we put at 0.7 of a core. A refused `Prepare` could count as its question's first refusal, which would save a fifth of that |
| Chunks | Missed even with short waits, so a queue for cores is not the only cause. With no overload, at 2,200 a second, their p99 was 46 to 50 ms in a run's first ten seconds and 156 to 197 in the next. [Pairs explain that](#two-cures-that-showed-no-gain) |
| Broken answers | We think that they are booked questions, which waited up to 11 s of a slack of 12. A phone does not know how long its answer will take |
| 4,000 a second on 20 cores; `cuts.py` | Not measured on this code |

On three cores of a busy guest, one run held 650 to 750 answers a second at a p99 of 108 to 179 ms for 25 s, of a most of 876. It gave the aim up when neighbours took the cores.
At `small`, on cores that other work shared, `surge` passed. `overload` failed with a goodput of 0.767, and `faults-in-overload` met its rows but failed, since its starved generator never asked 6 questions. Each ran once, with an aim of 7 ms where 6 shipped, and with no run of the old code beside it.

## Two cures that showed no gain

`overload.json` at `small` has not regressed. On 20 cores, in turn, its goodput was 0.908, 0.923 and 0.922, and at `ac64f9eb` 0.757, 0.920 and 0.912. The host stole 23% of the time in the run that failed, and 8% in the new code's first.
The new code's runs had both of these cures compiled in and switched off. Neither ships.

**Trials that begin together.** A relay that had given up its aim tried again at the next multiple of 15 s on the wall clock. We played a cut of `knee.json` at `small`, with three relays on three cores, beside that drill.
The second cure's draft was on in the same runs. Cells give the run's last ten seconds, at three times the base rate.

| Code | Answers a second | p99, ms |
|---|---|---|
| As shipped | 102, with 23% stolen; 643; 669 | 1,165; 113; 134 |
| With both cures | 554; 449; 635 | 553; 404; 765 |

Waits were long whenever a relay had given up, and short only while none had. In most such stretches one relay gave up first, and one or both of the others within 10 s. So the suspicion stands, but beginning together did not keep them together.

**Pairs only after a queue of 200 ms.** One tick with a wait of 48 ms starts [pairs](credit-and-pairs.md). At a steady load the open requests are then over nine tenths of what they were, which takes the share to all and by the code keeps some for about two minutes.
That delays chunks by a pace of 150 ms. Processors are not the cause, since a gateway used 6% of its own. In overload the share was over 0.8 in all six runs above, which is why chunks miss 100 ms even when first words are prompt.

`experiments/admission/pairs-after-a-lasting-queue.patch` ignores a shorter pause. We played 1,800 questions a second for 30 s on eight cores, three times each.
On a quiet host neither code made pairs, and chunks' p99 was 37 to 51 ms. While the host took the cores, in two runs without the patch and one with it, queues lasted for up to 0.3 to 1.8 s, both codes made pairs, and it was 279 to 488 ms.
No run had only short pauses, which is where the two differ. The patch's test shows that case, and its cost in a lost zone was not measured. [A narrower cure](workloads-again.md#pairs-after-one-pause) has since shipped.

## The tests

| Test | Was | Now |
|---|---|---|
| The crowd's capacity | 90% of the CPU | All of it, with the same limits. A relay is full at 97% of its processors, since the aim now keeps its room. We did not run a relay alone on a core again |
| Its tenfold burst | 5.4 times the CPU | **The same, and not 6.** At 6 it is 26 s of work for a book of 27, and 31 to 216 of 13,700 questions failed in each design that we tried |
| `TestTheRateReturnsSoonAfterALongStall` | 4 s | 2 s |
| The short lag of `TestAPauseOrAShortQueueIsNoReasonToRefuse` | 22.5 ms | 75 ms, with prompt turns |

A surge that begins in a stall passes at the full load only because stale hellos now count toward the backlog, up to 20 s. Without that, half of the refusals came late. With no bound, 6% did.
The crowd's tests have little to spare: of six settings near the shipped one, five failed one test each. `admit` grew by about 30 lines, where we meant to end with fewer.
