# A question that was held through a burst was given up just before its turn

**Found by** CI, on a commit that had passed it on another machine. `world.TestABurstThatFillsTheNodesIsWaitedOut` lost a question after 11 s, with 49 s of its deadline left. Alone, it failed 39 runs of 480.

**Cause.** The test's burst lasts 4 s, and is 12 s of work. Servers hold a busy device's questions before their draws, and once they have done so for 10 s they tell each one to give up.
They cannot tell a new question from one that they have held, so the last of the burst were ended a second before the nodes came free.

A final refusal exists to make a failure quick. For a question that has already waited 7 s it gains the user nothing.

| Option | Verdict |
|---|---|
| Servers hold for longer than 10 s | Not built. It moves the edge, and makes every early question of a lasting shortage fail later |
| Any question that was held keeps asking | Not built. Booking places in pools did the like, and [cost a sixth of the goodput](../judged-once.md#pools) in `overload.json` |
| A question that has waited 5 s keeps asking, for half of its time | Built first. The script in which a question returns from a booking of 20 s, and is then told to give up, failed |
| **The same, and for at most 20 s** | Shipped. The test, unchanged, passed 900 runs of 900 |

**Cost.** In a lasting shortage, a question from its first seconds that has a long deadline can fail after 20 s or more, where it failed after 11. It asks every one to four seconds meanwhile. One with a deadline of under 13 s behaves as before.

**What stays.** A burst that is over 20 s of work still loses questions, and so does a shorter one if their deadlines are 30 s or less.

**Tests.** That test, and the last script of `question/testdata/overload.txt`.
