# One budget in place of waves

[The first planner](rollouts.md) cut a fleet into twelve waves. The drain, and the limit that a zone's loss sets, are unchanged.

## The problem

| Seen | Cause |
|---|---|
| Two broken machines of 2,000 halted every rollout and rollback in a second | Seats that were out went first, and counted against the release |
| A release that hung its machines was "done" on 100 canaries. One that died at its first question reached 800 seats | Silence counted for nothing, and a seat had moved the moment it was ready |
| With a 90 s model load, the fleet sat at its floor for 11 of 17 minutes, with 634 seats drained and idle | Drains were limited by the floor, and restarts by something much smaller |
| A rollback at 40% out made a p99 of 750 ms, and revoking its stragglers refused 22,061 questions | Nothing knew the load, or kept a reserve |
| A clock that stepped back froze a rollout | Deadlines were wall times |

## The design

One function says whether another seat may restart: by proof, by the zones, and by `--waves`. The same function, run on the fleet as it should be
one drain from now, says whether another may begin to drain. It foresees that from the measured time of restarts. So drains are pipelined, and no more
are drained than will fit.

The planner's clock is monotonic, and stored with the state. A new leader shifts every stored time onto its own, so ages carry over and clocks need not agree.
The stored form only gained fields, because a replica of the first release may lead at any moment of an upgrade.

## How fast to ramp

A budget that doubles was the first idea. Each step costs a restart and a proof, about 21 s if drains are pipelined, and 2,000 seats need 200 in flight
to finish in five minutes. Doubling from 2 would take seven steps. Simulated, with a 10 s restart and zones of 750, 750 and 500, where 80 seats may restart at once:

| Trials: first, and for each proof | Foresees proofs of draining seats before any restart is timed | Takes | Idle at most, with a 90 s load |
|---|---|---|---|
| 3, 3 | All | 6 min 4 s | 60 |
| 3, 4 | All | 5 min 53 s | 90 |
| 3, 4 | None | 6 min 12 s | 15 |
| **3, 6** | **The first three** | **5 min 55 s** | **21** |
| Waves, with no proof | | 5 min 28 s | 634 |

The first two rows were run in steps of 250 ms, and the next two in steps of 500 ms.

Safety costs time. With a 90 s load, 2,000 seats take 21 minutes where they took 17, but never fall under 1,601 live.
With a 10 s restart they take 4 min 1 s at 60% load, and 5 min 29 s at 70%.
Each of seven kinds of bad release halts having reached at most four seats, in fleets of 3 to 600.

## What the simulation found

- A seat that was evicted while it proved the release gave its place to another before it counted against the release, and six seats tried it in place of three.
- A zone that came back machine by machine halted the rollout: the pause ended first, and the last seats then looked like failures. Seats that fall in an outage are now excused.
- Two more came from a drill, and are now simulated too: seats that were lost before a revocation restarted them, and seats that served while only their platform was silent, both halted a sound release.
- One came from a host that lost half its time to the hypervisor. The starved leader knew no seat to be well, so five silent ones were "5 of 5", with 2,000 serving. A listed seat now counts for the release until it is known to be sick.

## Two workloads that failed

[A later entry](vacating.md) has the cure.

`troubled-rollout.json` overruns by 91 to 105 s where it allows 60, and `two-rollouts.json` does not finish its rollouts. Both files are unchanged.

Our first guess was the reserve above the floor, which cut the seats in flight from 17 to 11. So a rollout that would miss its `--over` now uses the reserve, and a zone that returns from an outage
restarts without a drain. In simulation that gave an overrun of 52 s. The real run did not improve, so we logged the rollout's progress. Restarts took 9 to 13 s under load, and 1.5 s once the load ended.
The files assume 1.5 and 3 s. But a node now keeps its last answers for 10 s, for phones that resume, and phones that draw ahead keep asking a draining seat to the end.
With three or four of 43 seats down at once, which is what a zone's loss allows, no planner can finish in under about 150 s, and the file gives 130.

The same wait bears on a real fleet. At 60% load, 2,000 seats take 4 min 42 s if each is out for 15 s, and 5 min 52 s at 20 s.
Leaving a seat out but running until it is quiet would make those seconds reversible. By our arithmetic the load's limit then binds in place of the zones', for no gain, so it was not built.

## Revocation

Seats of a revoked release restart at once on the release that the fleet runs or is moving to. Falling back by itself to an *older* release was rejected:
the operator left that one for a reason that the controller does not know. `--then` says it in the same order.
