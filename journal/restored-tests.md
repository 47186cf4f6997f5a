# Putting eased tests back

An audit, by a model, found eight tests or drills that had been made easier after they failed. Each is back at its first strength. Where the fault is still there, the strict form is expected to fail, and the easier form stays under a true name so that the fault cannot grow.

| Test | Now |
|---|---|
| A burst, with phones that state a priority | Ten times the usual load for 4 s. It failed 5,313 of 13,530 questions, and passes since relays book a place for each refusal |
| Publishing in `sick-machines.json` | Has 5 s again. [The stall](bugs/slow-publication.md) repeated only on starved cores, so CI gives that drill its own |
| A seat at the edge of a stride | Counts its first ten answers, and passes since each answer has 10 ms of margin |
| The slow cold start | Wants nine phones in ten to keep every redraw. Expected to fail: 24 of 30 did |
| Six hours without the log; a balancer that resets | Jumps by the hour; resets. Both faults are fixed |
| The controller at scale | Has no two minutes unwatched, and one time to come up. It was not played again |
| Phones that leave | 79 to 82 of 96 departures cut a request in eight runs, where 5 of 89 did. Under the race detector a freed buffer is overwritten, and a second `Free` panics. That showed no fault |
| Failures that had become exceptions | The planner's two seeds and [the server's last words](bugs/usage-hides-last-words.md) are fixed. The others are expected to fail |

The known issues in `phone/scenario` reported a pass because `synctest.Test` drops a skip. `known.Simulate` passes it on.

In one CI run with six drills at once, beside other work and on a host that stole 30% of the time, three drills failed: the generator ran up to 8 s late, and a bare trip's p99 was 245 ms or more.
Played three at once, with 20 to 28% stolen, that trip took under 75 ms and all passed. CI now plays three at once. No workload or limit changed.

**Still eased.** An independent reading, by a model, counts as eased that CI plays three drills at once on 16 cores in place of six on 20, gives `sick-machines.json` its own cores, and gives `overload.json` 20 cores where it missed its goodput on four. A second reading found more:

- A rollout may restart a seat that is going off shift. The strict form is now expected to fail.
- A crash ends questions that had begun or been overtaken. Their strict forms are now expected to fail.
- The victim that is pushed back and forth had a new attacker. It now meets both, and pays the first one once, where it paid four times.
- Not restored: `e2e/ask_test.go` lets one call send its token many times, as the protocol allows, and CI has no stage `known`.
- A third reading found two excuses in simulations. The phone's excuses a call that drew a listed dead seat, however many redraws it had left. The log's lets [a disk of an outlived era](bugs/lost-disk-outranks-cosigned-entries.md) lack cosigned entries.

## After that reading

| Test | Now |
|---|---|
| The test bed's largest stories turned the cold start's rules off | The switch is gone. A node that starts on demand counts as serving until it does, so those stories play the rules, and their gateway no longer tells relays that it reaches few nodes. No test had to change |
| `spenderAway`, in the ledger's simulation, never returned after a voiding | It always returns. 13,500 schedules of three replicas and 4,500 of five passed, and 1,000 of old disks and absent spenders |
| `TestOnlyItsOwnerCanRepeatAClaim` restarts the shard before a rival asks | Without that, a rival can win the third replica's vote, a refill passes it on, and the owner alone is refused. One new test forces that order and is expected to fail. Another shows that the rival never wins, and that both owners together do. Letting a quorum of known votes overrule the rest was not built: a replica that has lost a disk can have voted for two owners |
| Two tests of a chunk's delay had taken the margin into their limits | Their first forms are expected to fail, since the margin and those limits exclude each other. A chunk that misses its tick by 1 ms again must wait only a step. The gateway's lag, from which they count, [is now 5 ms](bugs/far-seat-ends-a-stride-later.md) |
| The upgrade tests took `68e117b` for the last release | Servers of both it and `dd575e06` are replaced one at a time, and both nodes must serve. The tests of gaining pools and regions keep `68e117b`, which has neither, and are now named `TestTheThirdReleasesFleet…` |
