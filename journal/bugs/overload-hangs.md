# In a deep overload, questions waited out their deadlines

**Found by** an independent comparison of `faults-in-overload.json` under both releases, by a model.

**How it showed.** 13,692 to 18,356 of about 118,000 questions ended as `unavailable` at their deadline, where `65151fa` had at most 164. On a machine that was busy with other work it was 29,343 and 30,468, and about 11,500 more ended as `offline`.

**The wrong guess.** The journal blamed the issuers' least rate of 30 batches a second. They do take a quarter of the core, but nothing was changed there.

**Cause.** We traced every question's requests, and each relay's gate every 2 s. The relays' listen queues were full, at 4,096. Resets came 5 to 10 s late, or the SYN was dropped. Four things kept them so.

1. The gate measures a pipe, and never saw the listener's queue. It took 10 s to begin resetting, since a starved process counts 5 ticks a second in place of 20. Then it spent its CPU on handshakes with phones that had long gone.
2. A reset that came after its request had been hedged was ignored. So a question dialled five to eight times.
3. A reset costs a relay 25 to 35 µs, nearly all in the kernel, and each has a tenth of the core. The three can reset about 7,500 connections a second, and the surge brings 1,800 questions. `65151fa` ended a question at its second refusal.
4. The drill's light phone closed its first request's TCP connection at each hedge, which the shipped transport does not. So it never saw that reset.

**Fix.** While it holds new work back, a relay resets whatever has waited 400 ms to be accepted, and counts that as its own delay. The client counts late resets. It ends a question at the second if that is
already half a second old, since a third try would come after the 2 s within which a refusal is due. Silence after a refusal no longer replaces `busy` as the reason. The light phone keeps its connection.

Each row is one run, with the drill on 12 cores at a high priority, and the machine's other cores busy.

| Code | `unavailable` or `offline` | What else |
|---|---|---|
| Before | 42,000; 42,000 | |
| Stale connections are reset | 12,200 | The valve took those resets for refusals with no delay, and its rate ran up to 70,000 a second |
| They count as delay | 1,600 | Half of the refusals still took over 5 s, and next to nothing was answered |
| The light phone mended | 1,200 | The same |
| Late resets count, and silence stays `busy` | 140 | The same. The figure fell partly because the reason changed |
| The second slow reset ends it | 3 | 5% of refusals took over 5 s, and 38% 2 to 5 s. The workload passed |

**What is left.** Relays that have no CPU even to reset cannot refuse within 2 s. On the busy machine that was so while one of the three was down, and for some seconds afterwards nothing was answered.

On an idle machine, 18 to 27 of 118,000 questions were left in three runs, against 22,460 to 30,168.

**Cost.** A question that met two slow resets failed, where a third relay might have answered. That rule [has since been replaced](two-resets-end-a-question.md).

**Tests.** `admit.TestAServerThatCannotAcceptInTimeMakesNoHandshakeUntilItCan`, `front.TestTheGateLearnsHowLongAConnectionHasWaited`, the last three scripts of `question`'s `overload.txt`, and `lean.TestAHedgeLeavesTheFirstRequestItsTCPConnection`.
