# Rollouts that chats hardly feel

## The problem

A chat keeps its seat, so its next turn waits while a rollout restarts that seat. We played `chats.json` at `small` with a rollout whose restarts take 2 s, on `68e117b`.
Later turns had a p99 of 10.7 s. Of 20,467, 579 waited over 5 s, on all 20 seats, and 14 paid a redraw. Those waits ended a median of 1.6 s after the seat's last open answer did.
So a turn waited mostly for *other users' answers*, and then for the restart. A real model adds minutes.

All runs here shared their machine, at a load of 70 to 130 on 32 cores. Counts and waits of seconds are sound, and waits under a second are not.

## Options for the switch

| Option | Verdict |
|---|---|
| The manifest takes the seat straight from draining on A to live on B | No gap on paper. But relays and the platform hear of it at the same moment, and gateways need 100 to 300 ms to reach the new node. A phone that meets two refusals from a listed seat pays a redraw, and released phones cannot be taught otherwise. Not built |
| Two ports, with both nodes linked before the switch | Closes that gap. Each gateway would then choose the release by its own view, and a seat would take questions under two measurements at once. Not built |
| The new node takes over the loaded model server | Its memory holds the old release's prompts. Ruled out |
| **The seat still goes out as `restarting`, but only for the switch** | Phones of every release already wait for that mark at no cost, and monitors know it. No format changes |

The next node starts when its seat begins to drain. It loads and tests its model, and waits with no address and no quote. At the order, the old node closes its port and streams its open answers over the links that it has.
Gateways already kept such a link for resumes, so they needed no change.

**Who knows that there is room?** A platform cannot see what a server will take of a GPU, and a wrong guess can end the model that is serving. The share is in the release's own arguments, so the release says `overlap`,
and both releases must. A node with no model always has room. A next node that fails beside the last counts for nothing: the cause may be the room, or an older binary that tries to listen at once. It gets its ordinary try afterwards.

**No question runs twice.** The platform passes the handles of the old node's answers to the new one at each poll. A snapshot at the switch would have been simpler. But an answer that then lost its reader would have been refused by both nodes for up to an hour.

**The quote's checkpoint.** A platform reads the log only every 20 s, so a new node's first quote was usually over a checkpoint from before the change. A phone with a view as old calls that a wrong release, and counts it against the seat.
The platform now refreshes first, so the phone learns that it is behind, which costs one trip.

## Results

`long-chats.json` at `small`: 20 seats, engines that load for 15 s, one run.

| | |
|---|---|
| Each seat was out for | 0.31 to 0.84 s |
| Later turns | 23,851. None failed, broke or paid a redraw |
| Attempts that met the switch itself | 9 |
| Attempts under the old key, at one more trip; at two | 696; 42 |
| Other redraws, all by first turns | 12 |

Its row of 300 ms failed, at 1,279 ms. So did its row for the time before the rollout, at 622 ms for 35, with the generator 268 ms late. That row needs a quiet machine.
In the planner's simulation a seat is out for at most 1 s, with loads of 2 s or 100 s and answers of a minute.

## Without room

Open answers need the old model, so they must end before the new one loads. All that can be chosen is when to begin. A drained seat now stays draining, and answering, until it has no open answer.
In simulation it is then out for its restart alone. This was not measured in a drill.

A node with more than 16 open answers will have no such moment soon, and does not wait. Nor does a rollback, or a rollout with a near deadline. The wait is bounded, or one endless answer would hold a rollout up.
**So on a busy machine with no room, a turn still waits for others' answers.** With one server we see no cure. Whenever the seat stops taking turns, those that it has taken
need the old model. To end them would break answers that users are reading, and no node can carry on another's answer.

## By halves

A seat of several servers can make its own room, so this is on by default. The platform asks for the later half at each poll. The node stops choosing them, and says so once they are idle.

| Choice | Why |
|---|---|
| A set in each poll, and not an order | Taking it back is the same message, and none can be lost or crossed |
| Both releases must list the same `replicas` | Only then is server 3 known to mean the same devices. Anything else would be a guess that could end a serving model |
| The node stops testing a yielded server | Its tests would fail, raise `ModelTestsFailing`, and ask for a new launch |
| It yields nothing unless another server takes questions | A second rollout may come before the late half has loaded |
| One server at a time | It would keep more slots before the switch and fewer after. A seat has one node at a time, so one side of the switch has at most half |

The first test of a server that came back found it held back for 30 s: a test that had been cut off counted as one that hung. It is now tested as soon as it returns.
`TestASeatWithNoRoomIsRolledOutByHalves` uses stand-ins that exit if their device is taken, with an endless answer open throughout. It was not run under load.
**The cost:** the seat has half its slots for about two loads, and one slow reader of the old node delays the second. The next release's files are hashed after the half is freed, and could be before.

An answer that stayed open on the yielded half used up the 150 s that the controller gives a next node to load. The seat then went out as one with no room, and waited for that same answer with all its chats shut out.
Giving up gained nothing, so the platform now reports how long it has waited for room, and the controller adds that, up to the hour that any stop may take.
A state such as "making room" would have been simpler to read, but its end would leave the load no time, and a new leader would not know when it had ended. Yielding whichever half is idle fails as soon as both have a long answer.

## New questions at the switch

Every run had 10 to 15 redraws, all by first turns. A phone may draw ahead from a manifest an hour old, so no drain is long enough, and the fresh view then vetoed a seat that was out for half a second.

| Option | Verdict |
|---|---|
| A new question waits a moment for any restarting seat | In a rollout with no room, each would wait in vain and then pay |
| It goes by how long the seat has been out | The manifest does not say, and the first second of a long restart looks the same |
| **The manifest marks the restarts whose next node has loaded** | One more extension, which permits nothing. The controller drops the mark after 4 s |

`long-chats.json` at `small` then had no redraw in 33,700 questions, on cores so busy that the generator ran 2.5 s late and both rows of waits failed.

## The 13 s after a token key's rotation

Later turns had a p99 of 2.6 s in one rollout, and 13 s in another in which the token key was rotated. We got 12.9 s with a rotation and 10.7 s without, and at first put it all down to long answers.
That was half right. With the rotation, *every* seat also had waits of up to 23 s, which began 5 s after it. A rotation with no rollout did the same.

We next guessed that issuers were overloaded by phones renewing their reserves. They were not. **The fault was the drill's.** Its phones borrow tokens from one pool, which turns over in seconds, and so held only the new key's.
A phone whose view was from before the rotation rightly would not use those, and went for its own. The drill refused it an account, 1,130 times in 17 s, because its wallet was not empty. The turn then waited until its view was 25 s old.

A real wallet keeps the old key's tokens, which stay valid, and issuers still sign under that key. The pool now lends by the phone's view. With a rotation alone, later turns' p99 went from 18,153 ms to 162.
