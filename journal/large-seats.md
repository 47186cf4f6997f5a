# Several model servers in one seat

**The problem.** A phone draws its seat blindly. In simulation a node of 8 slots can be only 39% full if 99% of questions are to get a slot within 250 ms, and one of 176 can be 88% full.
A release had one set of arguments, so a machine with eight GPUs could not even give each seat its own.

## Where the balancing goes

| Option | Verdict |
|---|---|
| A balancer in front of the servers, as one more measured program | The node would see one server. It could not choose llama.cpp's slot, nor tell which server is sick |
| One engine that knows several sockets | Its tests, blame and slots would each need an index |
| **An engine for each server, unchanged, and a thin engine over them** | Chosen. Each server has its own cache, tests and record of crashes |

An engine outlives its server's launches. Making a new one for each launch looked cleaner, but a server that had only hung would then have two tables of slots at once, each trusting its own.
An old table over a new server is harmless: its slots are empty, and its restores fail.

## When a chat moves

This is the rule for slots. [Caches, backlogs and memory](filling-the-gpus.md) came later.

We guessed that eight servers of 22 slots would behave as one of 176. They do not, since four turns in five are tied to a server. `BenchmarkSeatUse` plays the real balancer,
and charges a move 240 ms of the whole new server (6,000 tokens at 25,000 a second). It gives the highest use, with one seed:

| A later turn moves | 8 × 8 slots | 8 × 22 | 8 × 64 |
|---|---|---|---|
| Never | 46% | 70% | 88% |
| Always, to the least busy | 60% | 48% | 27% |
| As soon as its server is full | 69% | 72% | 78% |
| Behind a queue of an eighth of the slots, at least 1 (our first rule) | 52% | 74% | 88% |
| Behind a tenth, rounded down | 69% | 74% | 87% |
| **Behind a sixteenth, rounded down** | 69% | 76% | 85% |
| For comparison, seats of one server | 39% | 61% | 77% |

The last two rules differ by little more than the search's noise. With 8 slots, 10% of turns move at that load, with 22 under 2%, and with 64 0.2%.

## What the tests and a second reading found

- The record of a crash was judged once for a node's life, which had been one crash. At a second crash nobody was a suspect, so its cause would have gone on to end another server. It is now judged for each launch.
- The node told a crash by a closed socket, 250 ms later. The platform launches a replica again after 100 ms. The node now also looks at the socket's time.
- On a running fleet, a question that hung one server was passed to the second, hung that too, and so ended the node. A question that has stalled now goes to no other server. Its phone may still ask again.
- The platform does not say which server it saw killed, so every end counts as a crash, and the questions that waited there for a first token end in `model-failed`.
- The node asks for a new launch whenever a server has failed three tests. After a crash that can end the next launch a few seconds into its loading, once. Telling "loading" from "sick" would have been a guess at each server's statuses.
