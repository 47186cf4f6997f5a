# A publication took 6.4 s

**Found by** CI, in `sick-machines.json`, and taken up by an audit of the tests, by a model.

**How it showed.** Publishing and approving release D outlasted the 5 s before its rollout.

**Cause.** A shortage of processors, as far as a repetition can show: CI's own run left no trace. We timed each call of `dd575e06` in that workload, on three cores that also ran builds, and release D took 6.44 s.
Then a cut of the workload with only publications ran on the same cores, with the Raft file's syncs and each request to a witness timed too.

| The three cores | Upload of 41 MB to three replicas | Publish | Approve | In all |
|---|---|---|---|---|
| About half busy, three times | 0.57 to 0.66 s | 0.17 to 0.22 s | 0.15 to 0.24 s | 1.0 to 1.2 s |
| With six busy loops, twice | 1.7 and 2.1 s | 0.24 and 0.29 s | 0.24 and 0.34 s | 2.2 and 2.8 s |
| With builds, so that questions waited 4 s too | 2.4 s | 1.1 s | 2.8 s | 6.4 s |

In the slow run no call failed or timed out, no replica was silent, and the last election had ended 8 s before. CI plays six drills, the drill's own tests and the simulated year on one set of cores.

**Wrong guesses.** Neither a stuck request to a witness nor a wait at a silent replica had a part. The second is real, though: in the same run an order waited 3.1 s at a leader whose disk hung.

**Fix.** Only for that: a call asks the next replica after half a second, and leaves its first request open.

**Test.** `api.TestAnOrderDoesNotWaitBehindASilentReplica`.

**Left.** A witness still gets one request at a time. A stuck one holds only that witness, for 5 s at most. Giving it up for each newer checkpoint would starve a witness that is slower than the quorum.
