# Judging a node and a release by what users get

## The problem

A stress test rolled out releases that failed after one token, said 500, took 3 s a token or wrote garbage. Each reached every seat, and the command exited 0. A single server at 3 s a token stayed live for minutes, since any progress excused it from the node's test.

## Options

| Option | Verdict |
|---|---|
| Halt when trial seats fail more users' questions than the others | Anyone with tokens can aim bad questions at three seats, and so stop a security fix. Not built |
| The controller asks test questions | It would need tokens, a client and a way round the draw. The node can do the same with none |
| **The node's own test has a least rate, and the release may add questions with known answers** | A bad release never gets a quote, so no user meets it. The planner already halts on nodes that exit |

The default rate is one token a second, which any usable model passes on a CPU. No default can find garbage, so that needs the release's own questions.

## Leaving the draw within a minute

A failed test counted only once no user's answer was open, since users can fill a server. On a server that crawls, those answers last for many minutes.

| Option | Verdict |
|---|---|
| End the open answers, and then test alone | One long prompt on a CPU stalls all the others, so anyone could end other people's answers |
| Give up on a late test, and count it | A server may go on reading a prompt whose phone has left, so users could end a node |
| **Hold new questions back, and say "not ready" while nobody gets useful work** | It undoes itself, and breaks no answer. The planner does not count it against a release. The node still ends only by the old rule |

Useful work is 2 s of one answer at the rate, or part of a prompt read. A count of all tokens would not do: eight crawling slots together make 2.7 a second.

The first version let wrong answers go on for 20 s. With a model whose test takes 12 s, the simulation took over 58 s to notice, so that is 10 s.

On 12 seats under 20 questions a second, one run each:

| Fault | Result | Questions that failed |
|---|---|---|
| A release fails after one token; says 500; writes garbage | Halted after 8 s; 8 s; 11 s | 0 of the 209 after the halt; 0 of 273; 0 of 332 |
| A release takes 3 s a token | Halted after 116 s. No seat served it | 0 of 2,427 |
| One server slows to 3 s a token | Its seat left after 41 s | 36 of 867 |
| A new hard link to a measured file | No node ended | 0 of 925 |

## A short cut

A machine counted against a release after 4.7 s of being down, and the time in which it loaded its model was part of that. So two seats that were cut off for 4 s halted a sound rollout.
Silence now counts after 9 s, as a vanished machine's already did, and so does a ready node that gateways miss. A node that is heard and not ready still counts after 4.7 s.
The simulation cuts two seats for 4 s and 8 s, at 18 moments from their launch to their proof. 1,500 random schedules still pass.

## Overriding a halt

Repeating the order halted again, on the same three machines. `--force` turns off only the halt. Each failed seat still goes back, at most three try an unproven release at once, and the floor holds.
In simulation, forcing each of seven kinds of bad release never left fewer seats serving than the floor. A restore of the log forgets the flag, which errs on the safe side.

## A file whose times have moved

Any new hard link to a measured file ended its node, and conda makes such links. The platform now keeps each file's digest, and hashes again only what looks different.
Ignoring the changed time when the count of links had moved was cheaper, but a write can hide behind a link.

That gives up one thing: a write that is undone between two checks is no longer seen. During the load that would be lasting, since the server keeps what it read, so there any write or replacement still fails the launch.
inotify would see more, but not a write through a mapping, so it would stop nobody who meant harm.

### Seeing undone writes again

That loss was a step back from the last release, and an undone write need mean no harm: a deployment tool that copies the wrong weights and then the right ones makes one.

| Option | Verdict |
|---|---|
| Keep the rule of the load for the node's whole life | A `touch` ends the node, and so does a link that conda makes and removes between two checks. A write hides behind `chmod` |
| Replace the node gracefully whenever a time moves | Every seat of the machine loads its model again for one `touch` |
| A read lease | `touch` opens the file for writing, and breaks it |
| Fail only on inotify's reports of writes | Misses a write through a mapping, which the times do show |
| **Fail on a reported write, and on any moved time that no report of new attributes explains** | Where the kernel reports nothing, this is the rule of the load |

Each file has a watch of its own, since a folder hears nothing of a link or a write under another name. The process has one inotify instance, since a user gets 128.
An equal copy ends the node again, as in the last release: nothing shows what the name led to in between.
The tests undo a write in nine ways, and each is seen. One through a mapping, followed by a `touch`, is not; the last release saw it, and ended a node for the `touch` alone.

### `ln -f`, `touch -a` and `touch -m`

All three still ended a node, each for its own reason.

| Command | What Linux reports | Now |
|---|---|---|
| `ln -f` | It links under a spare name and renames that. The file's watch hears `IN_MOVE_SELF`, with no name | The folder that holds the file is watched too, and only the measured name's coming or going counts. If that folder cannot be watched, any rename still does |
| `touch -a` | `IN_ACCESS`, as for a read. So the changed time moved with nothing to explain it | Accepted if the modified time stands, the content is equal, and the file system is local. Every write moves the modified time, and putting that back is reported |
| `touch -m` | `IN_MODIFY`, with both times moved | **Still ends the node.** A write that was undone leaves the same report, times and content |

Rejected:

- Taking `IN_ACCESS` as the explanation. Any read would then excuse a write through a mapping, and a model's load would flood the queue.
- Telling `touch -m` by its single report, where a write and its undoing need two. The kernel merges equal reports that are still unread.
- Replacing the node gracefully after `IN_MODIFY` with equal content. It would serve what it may have read for the whole drain.
- Trusting a standing modified time on every file system. Two runs of `cp -p` on another machine, or in an overlay's layer, leave just that.

The folder's watch also closed a hole. A file that was listed by itself could be linked elsewhere, replaced and linked back, and its own watch heard only of new attributes.
A check now waits once for late reports. It had waited 250 ms for each unexplained file, which did not matter while the first such file ended the check.

## Slow questions in every slot

Eight questions at 3 s a token took a sound seat with eight slots out of the draw. The test waited behind them, and from outside that is exactly what a crawling server looks like.

| Option | Verdict |
|---|---|
| A test that has no slot counts for nothing | A full server that crawls keeps its seat until an answer ends: 25 minutes for 500 tokens |
| Keep one of the server's slots for the test | An eighth of a small server, for ever. The node does not know how many slots vLLM has |
| End every answer that has a schema | One costly schema would end other people's tool calls |
| **Turn the queue away and end the newest answer, once the test has waited `first_token` behind answers that all crawl** | Costs one answer that was under the release's rate, on a sick server too. The test has 10 s left to pass |

"Made any progress" would not do as the sign of crawling: a server that wakes from a pause does that too, and must lose no answer. So an answer must have had three late tokens.
At first the node ended one more answer for each late test. A server that took 18 s to begin any request so lost three of three answers, with five slots free. A freed slot now counts as vacant until another question is sent.
Questions that slow the test itself still take the seat out. Only ending all of them could tell that from a sick server.

### Without ending an answer

Ending a sound user's answer was itself a bug, and [is gone](bugs/test-ends-an-answer.md).

| Option | Verdict |
|---|---|
| Always keep a slot | Half of a server with two |
| Have the platform add a slot | More memory than the measured arguments ask for, which could end a running release when its platform is upgraded |
| Excuse a test that waits behind answers that were slow from their start | A server that falls sick while idle, and is then filled, keeps its seat |
| **Give the last slot away only while some open answer keeps the rate** | Costs a sound server one token's wait, in a burst |

Answers that fill every slot at the rate, and then all slow down, look exactly like a server that has slowed down. They took the seat out until one ended, so the last slot is [now only lent](bugs/slowing-answers-take-seat-out.md).

## A touch and a write

The excuse for a `touch` [hid a write through a mapping](bugs/touch-hides-a-mapped-write.md), and is gone. The platform no longer looks for a harmless cause of a moved time. It wants proof that nobody could have written.
