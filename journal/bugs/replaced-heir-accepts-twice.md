# A replaced heir that still ran let a token be accepted twice

**Found by** a review of [the handover](restart-while-one-is-dead.md) against the promises, by a model. The simulation shows it. It was not shown on real processes.

**How it shows.** Replica B stops by plan, and C is its heir. C is cut off and replaced, but goes on running. The new machine and A accept tokens. B then starts on its disk of the handover, and reaches the old C but not A.
C still answers for B, so the two vote, and accept those tokens again. `04e153e` needed A at every start, and A knows of the replacement.

**Cause.** The heir relies on learning of every later run, and a replaced machine learns of none. Spenders' marks were meant to show B's old disk. But B can let the new machine in without ever voting, so that its mark stays.
The review took it that spenders had to forget, and in that case none has to.

**Fix.** Spenders also show the generation that they last saw vote in each place. No machine votes before both peers have stored its generation, so a disk that lacks one is old, and then needs both peers.
A spender that reaches the old C first forgets the new machine at C's next ballot. So C drops its inheritance when it is shown a higher generation than its own.
The manual now has every folder copied after each replacement. B and the spenders then refuse the old certificate, whatever their data disks hold.

**What is left.** The folders are not copied, or go back too, and spenders of two zones never saw the new machine or have forgotten it. B, C and those spenders then see just what they would after a planned restart beside a dead A, in which B must vote. Only giving up the handover closes that.

**Weighed and dropped.**

| Way | Why not |
|---|---|
| The replica stores a shown generation, and the old machine exits | One stale `ledger-marks` from an earlier fleet would end a sound replica for good |
| Spenders keep the highest generation for ever | The same file would then void the epochs at every power cut |
| The inheritance ends after a time, and a new machine waits that long | A clock would matter to safety, and every replacement would take as long as the slowest reboot |

**Tests.** `sim.TestSchedulesWithAReplacedHeir`, which catches each half of the fix as a weakened rule. `sim.TestKnownIssueAReplacedHeirAndSpendersThatForgetAcceptATokenTwice` is expected to fail.

**Costs.** 6 bytes at the start of a link, and a new name for its dialect.
