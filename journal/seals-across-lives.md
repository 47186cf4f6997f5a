# Keeping a shard's tokens through planned stops and one crash

## The problem

A shard should break only if a quorum has lost its memory. Three scripts lost all 40 of their tokens with at most one crash.
The simulation had missed that, since its lossless schedules ended every fault within 10 s and let a crash happen only while all voted.
A new kind, `planned`, stops and starts replicas in any order, for longer than the grace, beside slow witnesses and a restored log, and crashes one of them once.

## Which seals count

| Option | Result |
|---|---|
| Seals agree unless one names a later run than another's (chosen) | The proof never used equality. Ballots need it only because they carry IDs with no order |
| Name all three replicas as founders, by sealing the last voter first | It cures one script. With the third replica stopped by plan there is nobody to name, and one crash after the founding still breaks the shard |
| Count a place that has had no run in a life as an empty seal | Unsafe, by reasoning. A and C accept a token, A and B found a life, and A crashes. B's seal and C's emptiness then pass for a quorum, and neither holds the token |
| Count any seal of the life before | Unsafe: C returns on a disk from before the run in which it accepted that token. The model accepts twice within 11,913 schedules, and the story `old-absentee` shows it |
| Log each absent place's last run, and count only that run's seal (chosen) | A founding by seals then only renames runs, and every place stands for what it did before |
| Store a founder's ID before it applies, so that it outlasts a crash | Unsafe: the disk may be from just before that founder voted |

The simulation then found two more ways, within 2,100 schedules. A founder that stopped before it read its name was listed as an absentee under that name, and its seal no longer matched, so applicants now report their withdrawn IDs.
And the founders were unlisted once a quorum voted, which could be before the last had read its name.

A replica stores four withdrawn IDs, so two founders that restarted five times while the witnesses were down both forgot their names. A full list now keeps its oldest ID, which is the likeliest to be named.
The controller cannot say which one it named, since it learns of its own entry only once that is cosigned.

## A crash during a peer's join

A restarts, and B grants its new run. C crashes before it does. B's seal now names a later run than A's, though that run never voted. That broke 26 of the first 2,015 schedules of three.

| Option | Result |
|---|---|
| A says that the run never voted, and B's word on that place is ignored | Unsafe: A may be on an old disk, and B's entry then hid a run that accepted a token with C. The model accepts twice within 2,621 schedules, and so does the story `hidden-run` |
| A joins with its own seal and one grant, without the log | Unsafe, by reasoning: two clones could each join through another peer |
| A withdraws the run when the controller asks, and B also gives the run that it knew before (chosen) | Safe in the model. If A withdrew by itself, one slow reply would restart every long copy |
| Store that earlier run with the seal | Not built. It needs a form of the journal that v0.7 cannot open, after every planned stop |

So a join that is cut short by a further stop, beside a crash, still breaks a shard: 33 of 4,000 schedules of three, and 1 of 4,000 of five. Those schedules put many steps within 30 ms of each other, so real fleets meet it far less.

The judge of `planned` first forgave every break of a schedule after one such break, and with one cut join in a shard of five. An independent check, by a model, found that. It now forgives only a break at which the crashed place and the cut joins make a quorum, and 3,000 schedules of each shape pass. Forgiving shards of three alone was tried: seed 1251 of five fails.

## How long a break waits

| Option | Result |
|---|---|
| Always five minutes | Every true break beside a dead replica would stop its shard for that long |
| The stopping replica tells the controller | A new leader forgets it, and a fleet that stops as a whole has no log to tell |
| It tells its peers, and one that starts assumes a planned stop until it knows better (chosen) | A replica either ran when its peer stopped, or starts after. It needs no log and no new stored form |
| Wait for ever | A machine that was shut down for good would stop a shard whose quorum runs. Tokens can be issued again |

That decides for whom a break waits. We first waited five minutes, and that was wrong: the controller cannot tell a replica that is about to start from one in maintenance.

| The wait | Result |
|---|---|
| Five minutes | One crash beside a replica in maintenance stopped the only shard for 304 s, where v0.7 takes 5 s. It broke at the end all the same |
| Five minutes while the shard is left out of the key, and else seconds | Not built. Phones drop their tokens for the key that leaves it out, so the wait would save no wallet. And it would stop questions, since half of the small quotas lie on one shard of two |
| 12 s, as for a replica that has just fallen silent | Within the promise, but the shard is left out at 11 s, and then stays out until the next key |
| 8 s (chosen) | Replicas that start 5 s apart keep their tokens, and a break still comes before the shard is left out |

The promise says 4 s, since a stopped replica's last report counts for 3 s more, and can begin the wait early.
The cost: a replica that restarts, and has yet to vote, cannot know that a silent peer had crashed. If that meets a further crash, the break comes after 8 s, and not 2 s.

## Checked

| Search | Size | Accepted twice |
|---|---|---|
| The model, every state: three replicas with a founding; the same from life 0 | 6.4 and 3.2 million states | None |
| The model, seeded: three and five replicas, ten starts, up to four foundings, tokens and slots | 2 million schedules | None |
| The model, with each of 21 rules removed | At most 186,000 schedules | Every time |
