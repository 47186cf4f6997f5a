# Every small workload, played again

We played the 34 workloads that have a `small` scale and that CI leaves out, other than `knee.json`. None was changed.
**No run broke a promise or gave a wrong answer. 25 passed at once, and 9 failed.** Five of those passed a second run. `mobile` and `slow-seats` passed only [on quiet cores](#on-quiet-cores). `empty-wallets` has not passed, and `busy-devices` passes only in some runs.

## How they ran

They had eight cores of a guest with 32, whose load was 130 to 690. Unless a row says otherwise, "shared" is two drills on four cores. For the first 17 minutes other work also ran on those cores, at the lowest priority.

| Code | Is |
|---|---|
| A | `42fad32b` |
| B | `5a309ea5`, with the two fixes below. It has `be37b4f4`, which changes how a held question meets a final refusal |
| C | `f4df6b21`, which is those fixes as they landed |

No workload ran on `844e62fd`, which mends one of the fixes.

## The runs

A control's figure is its p99. Targets of attacks fail by design, and count in no row of errors.

| Workload | Code; cores | Verdict |
|---|---|---|
| `attacks-in-faults` | A; shared | Passed |
| `attacks-in-overload`, probes 0.1 | B; 8 | Passed. 7 answers were interrupted |
| `busy-devices` | B; 4 | **Failed:** goodput 0.698, which needs 0.7. Refusals took 6 ms |
| | A and C in turn, twice; 2 | A passed both, with goodputs of 0.724 and 0.777. **C failed one,** with refusals of 4,045 ms where 2,000 are allowed. Its goodputs were 0.791 and 0.757 |
| `busy-nodes` | A; shared | **Failed:** the generator shed 932 questions. Its rows held |
| | C; 8 | Passed, with a goodput of 0.947 |
| `chats` | A; 4 | Passed. 34 answers were interrupted, all before the window that allows none |
| `disk-faults` | A; shared | Passed. [Five answers were cut by their deadlines](#what-is-left), outside its rows' windows |
| `empty-wallets`, probes 0.03 | B; 8 | **Failed:** refusals took 1,076 ms of 1,000, and goodput at twice the base rate was 0.719 of 0.9 |
| `faults-in-overload`, probes 0.1 | B; 8 | Passed. 60 answers were interrupted, and 57 questions ended so at their deadlines. None ended as `offline` |
| `fleet-rollout` | A; 4 | **Failed:** the rollout ran 28.8 s over, where 10 are allowed. [The disk stalled](#a-stalled-disk) |
| | B; 4 | Passed, with no overrun |
| `hosts-limping` | A; shared | Passed |
| `hosts-outages` | A; shared | Passed |
| `hosts-stutter` | A; shared | Passed |
| `limping-gateways` | A; shared | Passed |
| `long-chats` | A; 4 | **Failed:** later turns waited 44.1 ms of 35. Controls: 11 and 46 ms |
| | B; 4 | Passed, with 26.4 ms |
| `machine-faults` | A; shared | **Failed:** two releases were not published in 60 s. Its rows held. [The disk stalled](#a-stalled-disk) |
| | B; 4 | Passed, with no failed question |
| `mobile` | A; 4 | **Failed:** warm questions waited 90.8 ms of 90. Controls: 10 and 4 ms |
| | B; 4 | **Failed:** 145 ms of 90, and 171 of 150 for all phones. Controls: 16 and 9 ms |
| `overlapping-faults` | A; shared | Passed |
| `peak` | A; 4 | Passed |
| `phones` | A; 4 | Passed |
| `pools` | A; shared | Passed |
| `real-faults` | A; shared | Passed |
| `relays-in-turn` | A; shared | Passed |
| `silent-machines` | A; 4 | Passed |
| `slow-links` | A; shared | Passed |
| `slow-seats` | A; 4 | **Failed:** 132 ms of 50, before its fault. Controls: 2,902 and 2,245 ms |
| | B; 4 | **Failed:** 50.3 ms of 50. Controls: 7 and 10 ms. The p99 of each 5 s was 14 to 26 ms until 45 s, and then 69 to 87 |
| `stutter` | A; shared | Passed |
| `surge`, probes 0.1 | B; 8 | Passed. 7 answers were cut by their deadlines |
| `three-surges`, probes 0.1 | B; 8 | Passed |
| `troubled-rollout` | A; shared | Passed |
| `two-rollouts` | A; shared | Passed |
| `unnamed-chats` | A; 4 | Passed |
| `void-epoch` | A; shared | Passed |
| `wrong-clocks` | A; shared | Passed |
| `wrong-disks` | A; shared | **Failed:** the generator shed 194 questions after the cluster's restart. Its rows held |
| | B; 4 | Passed, with no failed question |

### On quiet cores

`mobile`, `chats` and `slow-seats` then ran once each on `2f2ba9f0`, with eight cores of their own, at a load of under 50. All passed, and their controls' p99 was under 3 ms, where it had been 4 to 2,902.
`mobile` had 77.6 ms of 90 and 140 of 150, and missed one stretch goal. `slow-seats` had 10.5 ms of 50 before its fault, then 0.97 times that, and no redraw.

### A stalled disk

Both of `machine-faults`' lost orders came while the log's leader had a wrong clock, so we first suspected that. But `fleet-rollout` ran beside it with no such fault, and its witnesses timed out in the same minutes.
Witnesses of the two fleets gave up within 1 ms of each other, the controls' synced writes took over 3 s at p90, and the guest's tasks waited for its disk 45% of the time. With that at 0%, both passed.

### `empty-wallets` on a fast machine

Its base rate assumes issuers that sign for about 300 questions a second. These signed for 800. So at twice the base rate every question was answered, and the row divided 600 by that most.
At three times it was 0.964. That row shows nothing here. The refusals' row is a real miss.

## Pairs after one pause

One late turn of a gateway's process turned [pairs](credit-and-pairs.md) on for about two minutes. In A's runs of `slow-seats` and `long-chats` over a tenth of all chunks came 165 ms late. In B's, their p99 was 33 and 37 ms.

| Option | Verdict |
|---|---|
| Every sign must last 200 ms: `experiments/admission/pairs-after-a-lasting-queue.patch` | It also holds back a real queue, whose measure flickers. A test of pairs behind a queue of 1 s failed 3 runs of 30, and 1 of 129 with the option below |
| **Only the wait for a turn must last, for four ticks** | Ships. A queue in the network and busy processors act at once, as before |

We played 40 s of `peak.json` at 120 questions a second, and paused every gateway for 150 ms at 12 s. A and C ran side by side on four cores each, three times. Cells give the chunks' p99 in ms.

| Code | 0 to 8 s | 8 to 16 s | Each 8 s after that |
|---|---|---|---|
| A | 23 to 33 | 171 to 190 | 170 to 196 |
| C | 23 to 32 | 78 to 99 | 20 to 28 |

A host that is short of processors now gets pairs at least 150 ms later. That cost was not measured.

**The narrow network's test** needed 66% of its questions answered with pairs, and credit alone answers 56 to 83%. With pairs off it passed 32 runs of 40.
The gateway's `paired_ratio` alone would not do, since it is as high when no node obeys. So the test also counts chunks in each datagram: 2.34 to 2.76 with pairs and 1.47 to 1.99 without, in 200 runs each. It needs 2.
It failed all 20 runs with the share held at 0, and all 20 with a share that no node was told of. It passes 300 of 300.

## Three tests that failed by chance

Repeating that test's neighbours found these.

| Test | Failed | Cause | After the change |
|---|---|---|---|
| `TestAnswersInPairsOutlive…`, `TestPairsHalve…` | 3 of 258 | One second of a narrow network did not always bring the whole share. They now keep it narrow until it has, and fail after 3 s more. The second also draws up to nine answers for one in pairs, where it drew five | 700 of 700 each, but for the next row |
| `TestPairsHalve…` | 1 of 400 | A gap was under a microsecond short of the pace. Gaps are now rounded to the millisecond | 300 of 300 |
| `TestAGatewayBehindALongQueue…` | 8 of 221 on one thread | A fault of the gateway's, below. Its limits are unchanged | 600 of 600, with no failed question |

The last one's failures came as none or about 13, so they were no noise. A sudden queue can stall the ledger's votes and all links together, which brings a roll call of every link.
A roll call's probes are no sample, so no survey of the lag began, and up to 32 of 40 live nodes were given up for half a second. In 240 traced runs, all 4 failures were among the 16 that began with such a call.
That call now starts a survey too.

**That fix had a cost which we missed.** Behind a firewall that drops every connection, the survey gave dead links patience. The firewall's test still passed, 27 times, but we did not read its times.
A model that wrote none of the fix did: the worst was 1.998 s of the 2 allowed. `844e62fd` lets the route's check tell the two apart, and the worst of 268 runs is 1.65 s.

## What is left

- **A restart of the whole cluster can hold a few questions for over 30 s.** In `disk-faults`, five that were asked within 0.4 s of the restart with an old log disk made their only attempt after 30 to 35 s, and their deadlines cut the answers. Others flowed again after about 10 s. It is not traced: our one cut of that event had no cores, and its generator shed the load.
- **An answer that starts late is cut by its deadline.** All seven in `surge` were so. Those that the report keeps had begun after about 25 s or more, which is its whole slack.
- **`mobile` has not passed on a shared guest,** here or [before](slowest-questions.md). Some of its slowest questions, and of `slow-seats`', were asked 49 to 73 ms late, so the generator stalled too. That does not clear the product. Both need a quiet machine.
- `busy-devices` has [a known limit](full-nodes-and-late-refusals.md). Five runs cannot say whether `be37b4f4` moved it.
- Most workloads ran once, so none is shown to pass three times running.
