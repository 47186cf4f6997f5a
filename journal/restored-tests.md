# Putting eased tests back

An audit, by a model, found eight tests or drills that had been made easier after they failed. Each is back at its first strength. Where the fault is still there, the strict form is expected to fail, and the easier form stays under a true name so that the fault cannot grow.

| Test | Now |
|---|---|
| A burst, with phones that state a priority | Ten times the usual load for 4 s. Expected to fail: 5,313 of 13,530 questions do |
| Publishing in `sick-machines.json` | Has 5 s again. [The stall](bugs/slow-publication.md) repeated only on starved cores, so CI gives that drill its own |
| A seat at the edge of a stride | Counts its first ten answers. Expected to fail |
| The slow cold start | Wants nine phones in ten to keep every redraw. Expected to fail: 24 of 30 did |
| Six hours without the log; a balancer that resets | Jumps by the hour; resets. Both are expected to fail |
| The controller at scale | Has no two minutes unwatched, and one time to come up. It was not played again |
| Phones that leave | 79 to 82 of 96 departures cut a request in eight runs, where 5 of 89 did. Under the race detector a freed buffer is overwritten, and a second `Free` panics. That showed no fault |
| Failures that had become exceptions | The planner's two seeds and [the server's last words](bugs/usage-hides-last-words.md) are fixed. The others are expected to fail |

The known issues in `phone/scenario` reported a pass because `synctest.Test` drops a skip. `known.Simulate` passes it on.

In one CI run with six drills at once, beside other work and on a host that stole 30% of the time, three drills failed: the generator ran up to 8 s late, and a bare trip's p99 was 245 ms or more.
Played three at once, with 20 to 28% stolen, that trip took under 75 ms and all passed. CI now plays four at once. No workload or limit changed.

**Still eased.** The test bed turns the cold start's logic off for its largest stories, by `NodesOnDemand`. The incident tests and `overload.json` are not in CI.
