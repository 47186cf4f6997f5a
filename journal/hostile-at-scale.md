# The hostile workload on 2,000 nodes

## The problem

`hostile.json` passes at `small`. At `one_machine` it has 2,000 nodes and 100 targets that ask 2,000 questions a second between
them, and at first it failed.

| Run | Generator late, p99 | Targets' errors, 0 to 58 s | Others' errors, 0 to 120 s | Exposure rows | Promises |
|---|---|---|---|---|---|
| Every target in one generator process, beside five small drills | 29 s | 83% | 2.4% | Held | Held |
| Targets spread over seven processes, beside at most one small drill | 1.3 s | 0 | **0.21%**, where 0.01% is allowed | Held | Held |

In both, `evict_after_draw` also gave up on an order that the controller did not confirm in time, so that attack ended early.

## The wrong guess

The adversary was put in one process so that one evictor could count the seats above the floor. That process then had 2,000
questions a second on eight processors, and fell behind before any attack had begun. Now each process plays its own targets, and
an evictor that loses the room to another tries again.

## The cause

From `selective_failure` on, a target whose budget is empty keeps trying its seat until its deadline, so 30,000 to 60,000 questions stay open. We profiled a quarter-size
copy (300 nodes, 25 targets, three attacks) on eight cores. Each open question retried by itself, and most retries fetched a view and went round the relays: bundle requests were 23% of a generator's CPU,
saving the devices' state 15%, and handshakes 10%. When an attack ended, all its questions were answered at once, and that starved everyone else.

| Client | Others' p99 wait | Generator late, p99 | Questions that the generator shed |
|---|---|---|---|
| Each question paces itself | 6.8 s | 2.5 s | 70 |
| The device allows 4 retries a second, and 4 more for each answer | 3.8 s | 1.1 s | 10 |
| **4 a second, or 20 while answers come. First retries queue too once there is a line** | 0.76 s | 0.29 s | 0 |

Each is one run. Earning retries by answers was the wrong guess: the backlog then grew its own rate, and returned as fast as the machine could go. Pacing only delays a retry at the same seat,
or a move that is paid for, so it changes no draw.

The evictor gave up at the first order that a starved controller was slow to confirm. It now lets those seats back and goes on.

At `one_machine` (`ee9f06a`, beside five small drills) all four rows then held, with no error among the others, and `evict_after_draw` ran to its end. The run still failed, because relays
[turned away](admission.md) the attacker's own fetch for `frozen_view`. That fetch now waits its turn.

On `1d9526b`, with only one other busy core, **it passed**: no error among the others in the first 120 s, none among the targets in the first 58, and every exposure row held.
The generator was still 1.4 s late at p99, so that run says little about waits.
