# Full nodes and late refusals

## The problem

`busy-devices.json` allows a refusal 2 s at p99, and ours took 4.1 to 4.3 s. We read the history of one run, from 22 s to 40 s.
Relays refused 839 questions, all within 2 s. They let in 353, and 42 of those failed. Each of the 42 had no redraw to spare, and its one seat refused it at 0, 0.03, 0.9 and 4.1 s.

A patient question may join a node's long queue. But that queue was as long as the node has slots, or 1 s of work, so a node of one slot had none: it refused at two or three waiting.
The real queue was in the phones' back-off, where a question has no place in line, and newer questions took each place that came free.

## What we tried

[A model](../experiments/relay/patient-queue.py) plays the workload for 200 seeds. Without the 0.1 s that a relay takes to hear of a node, it gave 13 late refusals where we saw 42. With it, 33.

| Patient queue | Also | Late refusals, of about 950 | Runs that fail, of 200 | Goodput; least |
|---|---|---|---|---|
| 1 s | | 32.5 | 200 | 0.95; 0.90 |
| 2 s | | 5.0 | 22 | 0.84; 0.77 |
| **4 s** | | 2.9 | 16 | 0.83; 0.77 |
| 6 s | | 2.0 | 10 | 0.83; 0.77 |
| 4 s | The node reopens at nine tenths of the queue, not half (an earlier form of the model) | 2.4 | 18 | 0.83; 0.76 |
| 4 s | Relays go by the mean share of busy nodes too | 1.6 | 7 | 0.81; 0.74 |
| 4 s | A packed node counts as two | 1.5 | 4 | 0.81; 0.72 |

We chose 4 s, which such a question spent at its seat anyway. With 6 s, a last attempt would miss a deadline of 10 s. The mean would also hold back three nodes, which have less goodput to spare, and counting double would let a quarter of the nodes stop a fleet. We did not run either on real processes.

Two changes to the phone were not built. Giving up at the second refusal breaks the rule that a question keeps trying its seat, and raises the alarm sooner. Paying the last redraw leaves none for a dead seat.

| Real processes, on busy cores | p99 refusal | Late refusals | Goodput |
|---|---|---|---|
| Before | 4,252 ms | 42 of 881 | 0.894 |
| After | 114 ms | 8 of 899 | 0.844 |
| After | 169 ms | Not counted | 0.793 |
| After, on quieter cores | 10 ms | Not counted | 0.844 |

Goodput falls because a node with a longer queue counts as busy for longer, so relays let fewer in.

## The other workloads

`busy-nodes.json` failed once on saturated cores, where its rows held and the generator shed 5,300 questions. It passed once on quiet ones.

**`overload.json` has not been seen to pass with this change.** It needs a goodput of 0.8, and its nodes need whole cores.

| Patient queue | Goodput | Median wait before the surge | Control, p90 |
|---|---|---|---|
| 4 s | 0.77 | 9 to 19 ms | 3.6 ms |
| 4 s | 0.655 | 49 to 81 ms | 8.7 ms |
| 1 s, on earlier code | 0.907 | 14 to 15 ms | 3.1 ms |
| 1 s, on the same code as the first two | 0.91 | Not noted | 2.7 ms |

We think that other programs took the cores: the second run was slow before any queue formed. While an answer takes under 62 ms, as there on free cores, both limits give a queue of 16. But these runs alone do not clear the change.

## What is left

Draws are blind, so a node that is 1.3 times slower than the rest is offered more than it can do once the fleet is 80% used. All 8 late refusals were at that node. **By the model, about one run in twelve still fails the row.**
In the first 10 s of a shortage, relays hold questions in the hope that it ends, and 460 of those were refused after over 2 s.
