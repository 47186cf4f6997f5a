# Overload, once TCP is no cheaper

## The problem

[Admission](admission.md) sent phones to TCP when a relay was short of CPU. On [loops](relay-loops.md) that saves nothing. Three more faults had the same root, which is that refused phones were kept waiting:

- The wait that a relay asked for grew from 0 to 31 s. Calls slept until 3 s before their deadlines, paid, and were cut off. They also came back as a second wave.
- A shortage of nodes was refused before the draw only after 10 s. By then busy devices had raised the steering alarm.
- In a slow cold start, 257 of 300 phones spent every redraw on dead seats.

The aim was 90% of the goodput at three times the capacity, and every refusal within 2 s. **One run came near the first, and the second is missed.**

## What changed

| Change | Why | Seen |
|---|---|---|
| The wait is 1 s, or "give up" once the overload has been deep for 2 s | Nothing between helps a user | No call slept over 20 s, where 118 had |
| A shortage is refused within a second | Few questions then fail after their draws | In two runs, 0 and 2 of about 1,200 calls ended as `steering-suspected`, where 471 of 1,198 had. The phone's alarm is unchanged |
| A QUIC refusal comes before the handshake, and names its wait | The phone need not try TCP | |
| A loop that lags refuses hellos that have waited 15 ms | With 100 ms of queue, phones began a second handshake over TCP | See below |
| A gateway blames no seat in a cold start | The phone waits where it is | A simulated phone that asked five times in one kept its four redraws |

The price is that a deep burst of 3 to 10 s, which questions used to wait out, now fails its excess. Stalls of the machine failed questions too, so [some of this has since changed](stalls-are-not-overload.md).

## One relay on one core

The drill played `mobile.json` at a single relay, so a phone's second try met the same one. Each row is one run.

| Code | Machine | Before the surge, answers/s | Offered | In the surge | p99 refusal |
|---|---|---|---|---|---|
| The valve alone, with three relays sharing the core | Quiet | Under 350, and refusing | 3,900 | 88 to 165 | 2.4 s |
| With the limit of 15 ms | Quiet | About 550 | 2,700 | 224 to 351 | 17 s |
| With one measure of how long it has lasted | Shared | 648, with none refused | 1,650 | 377 to 907, and 667 on average | 4.7 s |
| The same | Shared and starved | 63 to 280 | 1,650 | 29 to 69 | 4.4 s |
| **With at most 1.25 times the usual rate** | Shared, and mostly idle | 641 | 1,650 | 749 to 891 | 12 s |
| The same | The same | 648 | 2,420 | 686 to 934 | 11 s |
| The same, with that rate growing four times as fast (dropped) | The same | 651 | 2,420 | 576 to 786 | 12 s |

An answer cost that relay about 1,120 µs, so its core could carry about 890 a second, and it kept about 800 at 2.7 times that. That capacity is computed, not measured. In that run 339 open answers broke, since a resume on a new connection is refused like any hello.
The same run failed 791 questions at half load, just after an idle spell. We took the low usual rate for the cause, and gave it a floor, which only a model has tested.

In the second row, the valve and the limit took turns to refuse. Each saw lulls, and told phones to wait again, so 12,000 gathered every ten seconds.
A trace of the fourth showed why goodput swings: a question's work comes seconds after its hello, so a short queue let in 1,500 to 2,000 a second, and the lag then rose to 600 ms.

A generator that never asks twice and has no TCP got 1,110 to 1,142 answers a second from a relay that was offered 2,000 to 2,800, and 1,245 at 1,600. That was with the valve alone. So refusing is cheap, and what costs goodput is phones' second tries, their TCP and the swings.

With the limit of 15 ms, `overload`, `faults-in-overload`, `attacks-in-overload` and `three-surges` passed on a quiet guest, and `surge` on a shared one. `overload` kept 88% of its capacity, with refusals in 42 ms at p99.
Before that limit, all five failed when eight drills shared one guest, and `overload` failed twice more on cores that others were using. Its engine burns CPU, so we put that down to the machines, without running the old code there.

## Wrong guesses

- **That a phone should never wait for over half of its time.** It must obey a `Retry-After` of 20 s from a proxy, so the relay's words changed and not that rule.
- **That a model would show the swings.** One with delayed work kept 90% with or without the bound on the rate.
- **That the limit's refusals should count in the valve.** The valve then skipped the few hellos that passed.

## What is left

- A question that has its seat, as a prepared one or a later turn has, keeps trying until its deadline. The servers may know the seat, so their word must not end it.
- Questions from an overload's first two seconds, and those of a mild one, can be refused after more than 2 s.
- A relay cannot tell a resume from a new question before the handshake.
- Released phones take a QUIC refusal as a reason to try TCP.
- A question that is waiting in a cold start still pays if its seat leaves the manifest. The simulation has no controller, so that share is not measured. [A later entry](cold-start-redraws.md) measures it.
