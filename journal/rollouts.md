# Rollouts that cost no redraws and keep the floor

## The problem

A phone that drew a seat and finds it gone pays from a budget that earns 1/32 a question. A rollout touches every
seat, so one that took seats out without warning would drain the budgets of the very people who ask most. It must
also re-key 2,000 nodes in five minutes, and leave enough of them if a zone fails in the middle.

## The drain

A draw can be used for 27 s after the manifest changed: 2 s in a relay, 5 s in the phone, and 20 s from `Prepare` to
the question. So a seat is marked draining for 28 s, counted from when the manifest is known to be cosigned and not
from when it was proposed.

Twelve waves in sequence would take 12 × (28 + 10) = 456 s with a 10 s restart, so waves overlap: the next drains
while the last restarts.

## What limits a wave

The first idea was one rule: keep the live count above the floor. It is not enough. With 2,000 seats and a floor of
1,200, losing a zone leaves 1,333. A draining seat can be called back within one manifest, but a restarting one
cannot. So there are two limits:

| Seats that are | May number |
|---|---|
| Draining | Whatever leaves the floor filled with well, live seats |
| Restarting | Whatever leaves the floor filled after the loss of any one zone: 133 in any two zones |

A fleet of 16 has no such room (10 seats are left, and the floor is 10). It moves one seat at a time, and in that
window a zone's loss leaves one dead seat listed.

### Uneven zones

Zones of 800, 800 and 400 seats have no room either: losing a large one leaves exactly the floor. That fleet too moved one
seat at a time, nothing said why, and a scheduled revocation then [took it under the floor](separate-machines.md#a-rollout-with-five-million-refetches).

The first idea was that seats of the largest zone are free to go, since its loss would take them anyway. That holds, and the
limit is now kept for each zone over the seats outside it. But it is not enough: every seat is outside some large zone, so with
two of them no restart at all is free, and with one the other zones still crawl.

One at a time was never safe either. A seat that is down when another zone fails leaves a dead seat listed until it is back.
A rollout has the same seat-seconds of that whatever its pace, so going slowly does not lower the expected cost. It only spreads it, and meanwhile
keeps the drained seats out of the draw for hours. What matters is a bound on the worst case. We took a 32nd of the floor, because a phone earns one redraw in
32 questions. For comparison, the zone's loss itself sends up to 40% of draws to dead seats until it is noticed.

In simulated time, with a 10 s restart and `--over 5m` (`go test ./internal/controller/plan -run Uneven -v`):

| Seats in each zone | One at a time | A 32nd of the floor, for each zone |
|---|---|---|
| 667, 667, 666 | 4 min 16 s | The same |
| 750, 750, 500 | 5 min 28 s | The same |
| 800, 800, 400 | 6 h 24 min | 6 min 49 s |
| 1,000, 500, 500 | 6 h 24 min | 5 min 51 s |
| 80, 80, 40 | 38 min 49 s | 8 min 10 s |

A revocation under the floor is not refused by default. It is how an operator stops a release that leaks questions, and a script that
failed then would leave that release serving. So a person is asked, a script is warned, and `--keep-floor` is for routine use.

## Judging a release

A wave may not go down while the waves before it are largely unproven. A seat goes back to its old release if the new
one exits three times in a row, is not ready in two minutes, or fails more questions than it answers. The rollout
halts once two seats, and over a quarter of those that tried, have gone back.

A stuck seat at first got the same two minutes as a slow one. In a fleet of 20 it then held one of the two places
for restarting seats, and a five-minute rollout overran by 8 s. A node that is still ready on its old release has not
begun to stop, so it now gets 30 s, and the last wave starts 28 s sooner.

Halting on the first failure was rejected: among 2,000 machines one is always broken. Rolling back by itself was
rejected too: a halt with the old release still serving is safe, and a second automatic rollout during an incident
is one more thing moving.

## How it is checked

The planner has no I/O and no clock. Its tests run fleets of 3 to 2,000 seats, lose a zone at every stage of a
rollout, and play random histories of faults and orders, checking each manifest. With a 10 s restart, every size
finishes inside five minutes with no seat taken out undrained.

## Does the simulation catch the old faults?

Twelve rules were weakened by hand, one at a time, each to put back a fault of `04e153e`. Each was played against the first 100 schedules and the pinned ones, and most survivors against the first 700.

| Fault put back | Schedules that failed |
|---|---|
| A repeated rollback goes forward | 70 of 100 |
| A second order loses its options | 52 of 100 |
| A trial becomes the fleet's release | 39 of 100 |
| A seat without the binary is restarted, and blamed | 19 of 100 |
| A finished rollout forgets the seats that it did not move | 18 of 100 |
| A seat's patience runs from the decision | 13 of 100 |
| Sick seats always wait for a proof | 6 of 100 |
| A rollout ends before its last seat has gone back | 4 of 700 |
| A failed seat whose old release is withdrawn is not sent back | 1 of 700 |
| Old exits count against a release | **None** of 700. `TestANewLeaderHoldsNoOldExitAgainstARelease` fails |
| A draining seat whose platform is silent is not called back | **None** of 100. `TestASeatWhosePlatformIsSilentMovesWhenItReturns` fails |
| Seats whose old release fails pause the rollout | **None** of 700, and no other test. A paused rollout now gives such seats the release too, so this alone may no longer be a deadlock |
