# Logging every order, and planning both shifts

## The problem

The planner was written for one pool that never sleeps. Two things were then added beside it. A restore guessed the operator's orders from what seats had run, and a second routine listed the seats that were changing shift.
Nine bugs came from those two: see [the night's restore](bugs/night-restore-undoes-rollback.md) and [the morning's rollback](bugs/morning-rollback-skips-day-seats.md).

## Orders

Extension 34 of the manifest replaces 25 and 27. It has each pool's release, the seats that are to run another, the latest rollout with its outcome, the pool's seats outside its roster, and the held seats.

- **Exceptions leave out a rollout that is under way.** They then stay the same while it runs, and say where each seat goes back to if it halts.
- **Releases are numbered by their entries,** since a pool's release may be revoked, and the manifest then no longer lists it.
- **Earlier manifests still tell how far a seat has come,** but never what it was ordered to run. Only an archive whose last manifest an earlier release wrote is inferred.

A restore no longer holds out seats that were merely sick or restarting, and keeps the way back of a finished rollout.

**Cost.** By the format, a fleet of one pool adds 29 bytes to each manifest, and 71 once it has had a rollout. A rollout under way took 53 before. Holding out a seat that is out already now logs a manifest, and so does a rollout's end.

## Shifts

Three ways were weighed for the 38 minutes in which phones may use two shifts.

| Way | Why not |
|---|---|
| Two disjoint groups, each with its own floor, as before | A group of one or two seats can spare none, and a trial would have to span both |
| Always plan the larger shift | While the morning's machines start, the pool is under that floor, so no dead seat of the night could leave, and a rollback would pause |
| Plan the larger shift while it meets its floor, and otherwise the smaller | Chosen. Phones do not draw from a shift that is under its floor either |

Every decision that takes a seat from the live ones asks one type, `room`, which applies the same arithmetic to each shift. The load counts only for the shift that is drawn: otherwise the night's seats would move one at a time all morning.
The bound on restarts against a zone's loss is taken for the larger shift alone.

**Cost.** A rollout in the evening now restarts seats that are about to go off shift, and their chats wait for that as at any other hour. `TestARolloutGoesOnAcrossANight` had demanded that no such seat is ever out. It now allows one marked restart of under 5 s, which an independent reading rightly called looser.

## Wrong guesses

- **That a seat which was last listed on a rollout's release has moved.** It may have failed and gone back while it was out. The simulation showed a restore giving a broken release to 8 seats.
- **That `seat out` should refuse to break any shift of the next day.** An end-to-end test takes a sleeping seat out, which is the best time for maintenance, and the next night needed that seat. It now refuses for the next shift, and treats later ones as a revocation treats the floor.
- **That the larger shift's floor matters until its seats stop.** An independent test, by a model, killed five day machines in the evening's drain, and a rollback of the night's seats stalled. That floor now ends three minutes after phones stop drawing from the shift.
- **That three seats is the bound on an unproven release.** Three that seem sick may try it with no drain, and three sound ones with a drain. Counting them together would let three seats with expired certificates hold up a rollout for good.

## What is left

`Fleet.wanted` gives each seat's one wanted release, but two routines still close the gap: a rollout's, and the one for seats that a finished rollout owes a release. Both now go by `room`. Merging them would change the stored state, and no known fault calls for it.
