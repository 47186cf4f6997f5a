# The tests on four cores, without root

`make test` was run four times from a clone outside the project's folder, as an unprivileged user, pinned to 4 cores of a busy 32-vCPU guest.

| Commit | The four cores | Took | Failed, besides lint and vet findings that were then fixed |
|---|---|---|---|
| 327b22e | Shared with builds and other tests | 15 min | Two tests in `hop`, one in `e2e` |
| 5d80865 | Shared with load runs; stalls of seconds | 17.5 min | One in `hop`, two in `log`, one in `e2e/broken` |
| d3e2cf7 | Reserved; 24 packages' results cached | 9.4 min | None |
| db35d7f | Reserved, but for 3.5 minutes of the interop tests; nothing cached | 10.4 min | None |

A fifth run, of `9207f70` on 20 cores with empty caches, passed whole in 8 minutes. Nothing needed root or the workloads' folder. No failure was a wrong answer.

- **Live peers were taken for dead.** A relay gave up on a slow gateway and sent the request again, so a fresh token came back `token-spent`; a gateway refused
  a bundle because a pong was late. The first did not recur once patience began stretched, and the second neither.
- The other failures are [explained below](#starved-on-purpose).

An earlier starved run had two `ledger-unavailable` failures. They did not come back in these runs, nor in 11 more of those two tests beside a running suite.
[A stalled disk reproduces them](bugs/slow-ledger-disks.md).

A test that panics leaves its cluster running.

## Starved on purpose

To starve a test by a known amount, we ran it with the race detector and `GOMAXPROCS=4` on one core, at a raised `nice` value, beside a fuzzer. At 11 it gets about 8% of the core, and at 14 about 4%.

| Failure | Cause | Change |
|---|---|---|
| A 32 MiB question got `seat-unavailable` | The node regrew the question's buffer on the link's goroutine, and pongs waited. The last step copied and wiped 32 MiB to gain 16 bytes, and took 3 s | The node keeps pieces of 1 MiB, and a worker joins them |
| The same, cut off at about 28 MB of the answer | It was seen three times, and not once the test's phone stopped gathering the answer in the heap that it shares with the servers | The test hashes the answer as it comes |
| Two of the log's tests | [Slow replicas elected no leader](log-recovery.md#slow-replicas). The test's own client also dropped a connection after 3 s of silence, and does not retry | A slow replica's clock slows. The test's client waits |
| "One witness is enough" went uncaught | The fork fooled only phones that had not seen the log's last entry. With the release logged after the attack began, the bug went uncaught on a quiet core too | `split_log` also offers an unwitnessed sequel, which caught it in that same case |
| The drill's `TestRun`, with four race-built packages on one core | Its generator shed 9 questions, which rightly fails a run | `make test` runs the drill's tests alone |
| Three broken builds went uncaught, with all of `e2e` on one shared core | The other builds were compiling during their drills, which shed about 300 questions or more | No build runs during a drill. The three were then caught on that core, without the rest of `e2e` |

The log's two tests did not fail again by starving alone, even at 16, though they showed the same repeated elections. A delay added to the disk's writes is what reproduced the fault.

**The 32 MiB test can still fail.** Old and new ran side by side on the same cores, three times at each level, with three such questions a run:

| `nice` | Old: runs failed; questions | New |
|---|---|---|
| 11 | 1; 1 | 1; 1 |
| 13 | 3; 8 | 0; 0 |

In three more runs at 14 it failed twice. Those failures came during collections of 3 to 7 s, and a gateway rightly gives up on a node that is silent so long.
A wrong guess was that collecting before each large question, with a larger heap goal, would keep collections out of it. Two runs of six failed all the same, and that change was dropped.

The unit tests of the other packages, but for the simulations and the arithmetic, passed four at a time on one core.
On one shared core, `e2e` did not end in 25 minutes, and one `blindlot up` of 16 nodes was not ready within its minute. Both are left.
