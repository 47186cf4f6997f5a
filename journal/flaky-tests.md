# Tests that failed now and then, and the stages of CI

One run of CI failed in a test that had always passed. To find its like, the test binaries were run again and again on five cores
at the lowest priority, with 2 and 32 processors and up to twelve at once. The client's tests were also repeated without the race detector.

| Test | Cause | Before | After |
|---|---|---|---|
| `TestTCPTakesOverWhereUDPFails` | The product. A refused QUIC connection left the pool, which cleared its owner. The TCP standby took that for a change of network, and kept neither its ticket nor itself | About 1 in 10, starved | 0 of 240 |
| `TestSuspension` | The test. A draw made ahead of the view meets the one seat of twenty that is out, and rightly pays a redraw | 59 of 1,500, on any machine | 0 of 1,000 |
| `TestTwoClientsShareOneFolder` | Most likely the product. `Close` missed a refill that had left the schedule and not yet taken its turn | 1 of 150 | 0 of 75, and a new test forces that order |
| `TestOnlyADeviceThatRefillsOften…` | The test took a hedged copy of the first batch for the second | 2 of 150, and always with a slow issuer | Passes with a slow issuer |
| Two tests of `hop` | Under the race detector a copy of 32 MiB cannot be preempted. A collection that starts meanwhile stops each goroutine that allocates, but not the watcher of the links | 2 of 4 runs of the package | Those sizes run without the detector: 0 of 8 |
| `TestThePageFitsAPhone…` | Most likely Chromium's virtual time, which runs on while a reply is read | 1 of 3, starved | The test waits for the page to change |

Two more failed once each, with several busy threads to a core: `TestPhonesThatLeaveSpoilNoOtherAnswer` and `TestABadDiskNeverLeadsToAFork`.
Each runs real servers that give up on a peer after 0.2 to 2 s. Starvation is the likely cause and was not proven.
It later was for the witnesses' test. With three copies on one busy core, deposits timed out, and the test took the 503 for a refusal, where a log asks again. No witness cosigned a fork.
It now runs on the simulated clock, with the same cases and one hostile peer more.
`TestATicketFromTCPCarriesEarlyData` failed once by a bug that `b8cff9f` fixed. It still failed one run of two when its first datagram was held for 300 ms on purpose.
Their limits are the product's, so they stay, and `make unit` tests those three packages one at a time. A simulated network under `synctest` would remove the kind.

## What worked

- Starving the machine finds races, but the likeliest failure of all needed no load. It showed only when one cheap test was run sixty times.
- A watchdog that sleeps and measures saw no stall in `hop`, and so suggested a bug in the node. It allocated nothing, and the collector let it run. Dumps of the goroutines at the moment of silence showed the cause.

## Stages

Run one after another, CI took about 27 minutes on 32 cores. The 400 simulated days wait for seven minutes and use under one core, so they now run
in the background. The outside peers run beside the unit tests, and the drill's own command beside the drills. The broken builds stay alone: they compile
all the time, and a drill that lacks CPU sheds the questions that would show a bug. A failed stage no longer hides the later ones.

## A broken build that was not always caught

CI once failed because the drill passed a phone that ignores measurements. The scene swapped three nodes for unlogged ones, and the log took their seats out within moments.
So the bug showed only if a phone drew one in between: 2 to 8 times in six runs, and that once not at all. With the log paused it shows about 100 times.
Each broken build now logs how often it was seen. The other small counts are one for each targeted device or each round of an attack, and are no races.

`ledger.TestRunsThatNeverVoteLeaveTheHeirToTheNext` failed 1 run of 95, when its whole process stood still for 5 s on a starved machine. A stopping replica asked each peer only once, so [a lost connection cost it its heir](bugs/lost-connection-forfeits-the-heir.md).

## Three of the log's tests

A commit passed CI twice here, and then failed on another machine in one of the log's tests. That was [a real fault](bugs/empty-peer-claims-witnesses.md).
We then ran fourteen real-time packages eight times each, with the race detector, on an overloaded machine. Only the log's failed, there and in one later run:

- `TestARestoreThatTheLogHasOutrunErasesNothing` asked a replica once, and got no reply at a load average of 1,000. It now waits for the first reply, and judges that.
- `TestAFlippedBitInATileIsRepaired` took a witness to have cosigned because a quorum had. It now waits for that witness, and for any proof that was made before the bit flipped.

The log's tests now run by themselves, as the ledger's and the witnesses' do.

## Known issues, and what did not repeat

A `TestKnownIssue` fails when its fault does not show, so those that depend on chance were repeated, with four threads on one core and no race detector. None failed.

| Package | Runs, of all its known issues together |
|---|---|
| `server/scenario/gateway` | About 300 |
| `phone/scenario` | 250 |
| The issuer and the witness | 100 and 77 |
| `admit`, `wallet`, `draw` and `world` | About 50 each |
| `question`, the ledger and the log | 13 to 23 each |

`TestAGatewayBehindALongQueueBlamesNoSeatAndAddsNoPackets` [once lost three questions](own-queue.md#measurements) in 150 runs, where it allows 11. It lost none in 163 more, which is too few to say that the cause has gone.

`ledger.TestASlowDiskIsNotOverload` now runs on a simulated clock, so other work cannot make it lose spends.
[The failure of `dead-relays`](quick-ci.md) repeats on three cores that it shares with tests under the race detector. Its generator ran 6.3 s late and shed 661 questions, or 7.5%. No other question failed.
Alone on the same cores the drill passed, so the cause lies in its generator's need for CPU. `faults` and `rollout` were not played that way.

## Three more

A commit that had passed CI twice then failed in an incident's test. That was [a real fault](bugs/sick-seat-uses-up-redraws.md). Repeating the tests with real processes found two more.

- `TestAModelServerIsConfinedAndDiesWhole` showed [another](bugs/starting-node-outlives-platform.md).
- `TestEveryKeyOfTheTrustRootRotates` failed 2 runs of 20, on two cores each: its monitor saw two seats out at once. The test was wrong. It restarted each platform and waited for eight live seats, which could be the state from before the kill. In a trace that wait twice returned with no new entry in the log, and the next platform was killed too soon.
  It now waits until the killed platform's seat is the only one out. The monitor must still raise no alert.
- That was not all: it then failed 1 run of 32, and 2 of 110 that were cut short after the second platform. There a sound seat went out for two seconds beside the killed one, a second or two after the new trust root.
  The test had just restarted every log replica. A platform can take over 2 s to find the new leader, and a new root takes out the seat of one that is silent, as the manual says. The test now waits until every platform is heard. The short form then passed 140 runs, two at once on each pair of cores, and in ten of them that wait met a silent platform.
  An independent reading, by a model, found the test wrong and the new form as strict. It also found the same race after the second new root, where the test restarts the log again. The test now first waits out the 30 s in which that rule holds. [The simulated fleet](whole-fleet-simulation.md#a-new-root-beside-a-change-of-leader) plays a new root beside a change of leader.

## A census

A commit that had passed CI failed it on another machine, in a test on a simulated clock that [loses a question one run in twelve](bugs/held-question-given-up.md). Two whole runs had said little: they would both pass five times in six.
So we repeated every unit test by itself, in a process of its own, with 2, 4 or 8 threads, on a machine that had other work. One pass of the 2,703 tests takes 2,900 s of CPU without the race detector, and 224 of them take five sixths of that.
Each test therefore got runs in inverse proportion to the root of its cost, up to 300, which leaves the least chance of failure unseen for the CPU spent.

| Test | Failed | Cause | After |
|---|---|---|---|
| `world.TestABurstThatFillsTheNodesIsWaitedOut` | 39 of 480 | The product's | 0 of 900 |
| `scenario.TestABadBundleIsForgottenOnceAGoodOneHasCome` | **31 of 120** | It asked for the inner error `ErrNoReply`. When the deadline ends the request first, the cause is a timeout, with the same code and words. It now asks for those | 0 of 100 |
| `log.TestABranchThatCanGetNoQuorumIsGivenUp` | 11 of 200 | It put one entry after each replica's last. A leader that was one ahead then had another entry than its followers at one index and term, which Raft cannot write, and they applied the tail twice. The logs are now levelled first | 0 of 240 |
| `api.TestEveryReplicaHearsEachHeartbeatAndAnElectionChangesNothing` | 15 of 400 | The mock leader answered in no time, so the next heartbeat rightly replaced one that another replica had yet to be sent. The mock now takes 1 ms | 0 of 600 |
| `link.TestAProbeThatIsLostIsSentAgainBeforeTheLinkIsChecked` | 12 of 800 | By our reading, the peer's delayed acknowledgement of the handshake came among the probes. It is now sent at once | 0 of 800 |
| `disk.TestPowerLossKeepsOnlySyncedWrites` | 3 of 81 | By our reading, another program's new mount namespace kept a copy of the mount, so the dead file system was mounted again. The tests now have a namespace of their own | |
| `transport.TestOverloadIsAStandardRefusal` | 4 of 4,800 | The refusal was right, but was not the pushed one. Not traced | Unchanged |
| Two tests of `mobile`, and two of the monitor, in real time | Once or twice each | At the lowest priority they took 3 to 72 s, where they need under one, and met limits of 3, 10 and 60 s. Not traced further | Unchanged |

Together the first five would have failed two runs of CI in five. Three of the gateway's tests [failed by chance too](workloads-again.md), one of them by the product's fault.

The census made over 360,000 runs. **It leaves the costly tests almost unseen:** those of 2 to 10 s had a handful of runs each, and those above about two. It left out the race detector, `e2e`, `interop` and the drills.
