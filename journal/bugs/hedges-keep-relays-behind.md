# Hedges kept overloaded relays behind

**Open.** It is a regression of [the rule of three resets](two-resets-end-a-question.md), and brings back some of [the hangs in overload](overload-hangs.md).

**Found by** a model that ran `faults-in-overload.json` with `--probes 0.1` on a quiet machine.

**How it showed.** In two runs of four, nothing was answered for 20 s, up to 18,800 questions were open, and the generator ran out of sockets and shed 1,823 to 2,871. About 450 of 118,000 ended as `unavailable` at their deadline.
That count hid most of it, since a question that has been reset ends as `busy` however long it waits. By their times, 4,043 and 16,617 had waited 12 s, in two runs on a busy machine.

**Wrong guesses.** A gateway's wait for a message's first 64 KiB: the questions had not got past the relays. A gate that was slow to engage: a trace showed it engaged and resetting throughout.
`8aae8b8` seemed free of it, but behaves the same in the simulation below. Its drill often [lost a process](light-phone-asks-no-opinion.md) in just this state, and with it some of the load.

**Cause.** A relay with a tenth of the core resets about 3,000 connections a second, and three resets for each call take about 2,300. A release then takes half of that CPU for some seconds, and the listeners' queues fill.
A question whose resets are 2 s late has hedged twice more by then, to relays that already have it in their queues. Five connections for each call are more than the relays can reset, so they never catch up.

**A fix that was [undone](dead-tunnels-hold-a-question.md).** Once every relay has reset a question or has its request, and two connections have shown the link to work, it dials no more for up to 4 s. No question ends sooner than before.

The table is of a simulation, with the real state machine and three relays that each reset 240 connections a second. It gives the share of calls that waited out 12 s.

| Rule | 200 calls a second | 230 |
|---|---|---|
| `04e153e` | 45% | 52% |
| The second slow reset ends a question (`b4db999`) | 0.01% | 0.5% |
| Three resets (`65a7568`) | 7.6% | 18% |
| That, with no dial after the third reset | 5.5% | 16% |
| That, counting a silent relay as the third | 4.0% | 11% |
| No dial once every relay has accepted or reset | 0.1% | 15% |
| **No dial once every relay has been asked, and two have accepted or reset** | 0 | 11% |
| The same after one, which would also hold a phone whose link has just failed | | 2.8% |
| The same, and the second slow reset ends it | | 0 |

The last was not kept, since it again fails questions beside a relay that works.

In five runs of the workload with the fix, on a busy machine, the generator shed nothing. It had in two of three without. 1,499 to 6,962 questions still waited 12 s, so the real gain is less clear than the simulation's.

**Tests.** `question.TestACrowdLetsRelaysThatFellBehindCatchUp` holds the share under 1 in 200 at 150 calls a second, where `04e153e` had 22%. With the fix it held that at 200, which is now the expected failure.

**What is left.** Relays that can barely reset three connections for each call stay behind: `question.TestKnownIssueACrowdWaitsAtRelaysThatCanBarelyResetIt`.
And while the ledger is down the relays have CPU to spare, and each lets in 400 questions a second, in place of 30. When it returns those leave no CPU for resets, for 5 to 15 s. That has no test but the workload.
