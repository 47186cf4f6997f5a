# A slow seat rests in public

## The problem

Phones draw blindly, so one seat in a hundred is enough to set the p99. In the first run at full size, the p99 was 119 ms, and about 95 ms without one slow host.
In the simulation of GPUs, 2% of seats at half speed cut the use of the fleet at a p99 of 250 ms from 88% to 73%. The node's test only asked for a least rate, which a sound seat
must pass with a full batch. A GPU at half speed passes that easily at light load.

## What to do with a slow seat

| Option | Verdict |
|---|---|
| Logged weights | 84% use in the simulation, against 87% for taking the seat out of the draw. Every phone would need new code, and the fair share would no longer be k/N |
| Evict it | The same gain, but each open chat pays a redraw and loses its cache |
| Let phones or gateways report it | Anyone with tokens could then choose which seats leave |
| **List it as draining** | Released phones obey that, and it costs no redraw. Open chats stay slow until they end |

The planner already uses "draining" for a seat whose turn in a rollout has come, in over 20 places. A new kind of hold would have had to be told apart in most of them.
So a rest is laid over the plan when the manifest is written, as a closed pool is. The planner sees a live seat, and no rest can hold up an eviction or a rollout.
When those take the room, the rest ends in the same manifest. A leader of `3c689641` drops the stored field, and so just ends the rests.

## What the node measures

**Lateness.** The first plan was the p99 of the pacing wheel's lateness over 30 s. One stall of a second passes that, and a wheel with few ticks has no p99.
The node takes the worst tick of each second, and reports the median of the last nine. Stalls of 2 s every 6.5 s then give zero, and 30 ms in each 100 gives 20 to 30 ms within 6 s.

The plan also excused a seat with twice the mean load, since phones can aim. But one costly schema a second makes a node late, and shows in no count of questions.
So the node subtracts the CPU time that it has used since its last tick. What is left is time in which the machine did not run it, whatever users sent.
The count of open questions still excuses a seat, for a model server that shares its cores. The price is that a node which keeps a whole core busy hides a stutter.

A seat that rests has no answers, and so no ticks. With a fixed time it would return while still slow, and cost users some 25 s at each relapse.
A wheel that is 10 ms late therefore goes on ticking, 20 times a second, until it is on time. A sound one never wakes for this.

One answer alone can miss a stutter: at a pace of 150 ms its ticks meet only two phases of a cycle of 100 ms. The first story of the simulated fleet failed for that reason. That answer's chunks are then not late either.

**The model's speed.** Excusing twice the mean load would have excused every slow GPU: at half speed its answers stay open twice as long. And a count of answers says little of a step,
which in the simulation takes 6 ms, and 16 ms more for each million tokens of context. So the node reports a token's time with the batch's tokens. The controller fits a line through the pool by medians,
and excuses by the work done, which is the batch over the time. Slowness never raises that, and aiming does.

In 200 random pools of 100 seats at each of five loads, from idle to a million tokens, a GPU at half speed was missed at most twice. No sound one was taken for slow, with any batch from none to 1.7 million tokens.
A rested GPU is idle, and need only beat its busy peers to return. So at high load a slow GPU returns and relapses, and the doubling bounds what that costs.
All of this rests on the simulation's constants. No real GPU has been timed.

## What a second reading found

- **Many short answers had a sound seat rested.** A step takes longer for each answer in it, and only contexts counted as work. In a pool with 2 or 20 answers a seat, one with 256 short ones at twice the usual step was taken for slow.
  The tokens that a seat writes in a second, which are its open answers over a token's time, now excuse it too. Slowness does not raise that either.
- **Rounding hid nothing from the operator.** It could fill a batch to the edge of a step of 16,384 tokens, and see whether one more question crossed it. Each timing now adds up to a step of noise first. A long answer spans several timings, whose mean still shows its size to within some thousands of tokens.
- **Costly grammars still count against a seat,** by our reading: vLLM builds their masks between steps. Leaving such steps out, as those that read a prompt are, would leave a fleet that uses tools untimed. Reporting them would tell the operator what was asked.
- **A platform that lies can take its pool's room,** by claiming the slowest seats. It could as well be slow, or stop them: 3% of a pool that is down ends every rest.
- Forty random mixes of slow, dead and unreached seats, orders, rollouts, a change of shift and new leaders broke neither limit in any manifest. Four of them are a test.

## The drill

`experiments/model/cut.py` played `slow-seats.json` on 100 nodes at 500 questions a second, on 12 cores of a guest whose other 20 played another drill. Two nodes stuttered from 15 s on.
A build that rests no seat ran in turn with the real one. The figures are the warm p99 over that of the first 15 s.

| Build | Sound p99, ms | First 20 s of the stutter | Its last 15 s | Rested after | Control's p99, ms |
|---|---|---|---|---|---|
| Rests | 18.1 | 1.35 | **0.78** | 23 s | 7.0 |
| Rests | 17.3 | 1.17 | **1.00** | 23 s | 7.3 |
| Rests none | 17.5 | 1.16 | 1.63 | | 7.2 |
| Rests, on a starved guest | 314 | 0.75 | 0.22 | **Not within 45 s** | 38 |
| Rests none, on a starved guest | 126 | 0.47 | 0.52 | | 16 |

The third run that rested none shed questions, and gives no figure. No run had a redraw, and none that rested took a sound seat for slow. Both seats were back 23 s after the stutter's end.
In the first three runs the guest's cores waited 490 to 1,160 s for their host. Every node is then late, and a stutter is no outlier. The same happened on three overloaded cores with 50 nodes.
The windows are short: the whole of the second quiet run had a p99 of 35 ms, from a stall outside them.

The whole workload then passed at `one_machine`, in one run of `d1d5a95e` with real phones and 32 cores to itself. The sound p99 was 18.8 ms, and the ratios were 1.195 in the first 20 s and 0.96 in the second minute.
The four seats rested after 37 s, and were back 8 s after the end. Of 242,591 answers none needed a redraw, and no question failed.
