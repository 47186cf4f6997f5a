# A simulation of the phone among regions

## The problem

Regions, pools and shifts met older rules for giving up and for paying, and models' independent tests found a dozen ways to strand a phone. A case for each would have left its siblings.

## The decision

`internal/phone/simulation` plays the real client, through its public calls, on a simulated clock. Each seed has up to three regions, two models, shifts and 14 steps:
faults of regions and seats, moved seats and models, restarts, failing sign-ins, lost signal, stopped chats, and sleeps at any moment. It checks that

1. a chat is answered if a sound pool is in reach and it can pay, or after ten minutes if it cannot;
2. no redraw leaves a sound seat, or enters a pool that the call has found dead;
3. the bounds on draws and moves hold, and no other region is contacted;
4. `offline` and `steering-suspected` are said only with cause.

Its servers are stand-ins, so a story takes 20 ms of CPU, where a short one with the real servers takes over 100. The victim tests keep the real ones.
The first rule allows one more redraw for each pool that the call has paid to enter, which gives views and cannot answer. It owes nothing to a call that has drawn a dead seat which is still listed, or while the phone has no signal.
Draws and jitter stay random, so a seed need not fail twice, and a failure prints its story. The stand-ins never report a shortage of nodes.

## What it found

On `dd575e06`, 724 of 2,000 stories broke a rule:

| First rule broken | Stories |
|---|---|
| `Status` counts another region | 319 |
| Steering is suspected for the user's stops | 166 |
| A chat that could pay fails beside a sound pool | 64 |
| `offline` while a server answers | 53 |
| A chat is stranded after ten minutes | 38 |
| A redraw leaves a sound seat, is spent on a draw that went off shift, or in a dead pool | 36, 25, 23 |

It asks one question at a time and has honest relays, so shared refusals, early photos and stale views have tests in package `scenario`.

It then found nine more faults, in the old code and in our first fixes, the rarest in one story of 40,000. Two were one race: a call gave up in its second region just as a probe regained its first.
Its first whole run of 100,000 found [three more](bugs/rare-strandings.md) in seven stories. One showed in under one replay of 200, until the storage's lock was given a random delay of up to 2 ms.

## Where the rules are narrower

We narrowed them four times, and later looked at each again.

| At first | Now |
|---|---|
| A call of 6 s whose probes a sleep has broken may say `offline` | Gone. It hid [a fault](bugs/stray-offline.md), and so did not checking the error while the sign-in was down |
| No chat goes on after two pools swap models | Chats go on, unless their model's first choice has changed. The phone then takes them for new ones, since ties belong to a first choice |
| A chat needs a spare redraw for every pool that gives views and cannot answer | Only for those that the call did pay to enter. A probe reaches only a relay, so with two bad regions of three, one redraw may not be enough |
| A second move may draw the dead seat that the first left | The same. That seat is listed and dead, so the first rule owes nothing |

An independent reading, by a model, found more:

- The spare redraw excuses real strandings. Seed 2218 without it became a known issue (1280, since stopped buttons cost no redraws). Only a request that names a seat shows that such a pool is dead, and to draw again for nothing would let servers choose among draws.
- A call that ended in `steering-suspected` was owed nothing. That excuse is gone.
- One listed dead seat cancelled the debt even beside a sound pool. Without that excuse 5,000 seeds passed, but four of under 12,000 fresh ones were stranded: 9002285, 9006263, 9006862 and 9010865. In the three that failed again, the chat's one overdraft draws that seat.
  A uniform draw cannot avoid it, and a second overdraft at once would break the rule that each move restarts the ten minutes. So the excuse now holds only for a call that did draw such a seat, and seed 9006862 without it is a known issue.
- After a swap of models, nothing checks a chat whose first choice changed, or later turns of one whose first draw was not free.
- The fourth rule does not count a region that only refuses as answering. A story's count of failures is never reset, so after enough of them every alarm passes.

## The last run

**All 100,000 stories from seed 8,000,000 passed,** with every fix above and that for [live relays](bugs/live-relays-lure-phones-back.md). Each of the three runs before it found something new, and [one of those stories](bugs/rare-strandings.md) still fails.
So more faults of about one story in 100,000 are likely.
