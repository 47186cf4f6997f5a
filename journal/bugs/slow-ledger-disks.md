# Slow ledger disks were taken for dead, and burned tokens

**Found by** the project's own fault runs. A model's script showed it again: with syncs of 0.7 s, 526 of 2,000 tokens were lost.

**Cause.** A spender dropped a link after a second of silence or two of lateness, and with it the votes that were on their way. The replicas had stored those spends.

**Fix.** The link stays while an undecided spend hangs on it, for up to six seconds. New spends still stop after a second of silence, and fail with their tokens unspent.
The same script then lost none: 1,911 spends were accepted, and the other 89 were refused unspent.

A heartbeat that tells slow from dead was no option, since a replica syncs on its only processor.

**Test.** `ledger.TestASpendOutwaitsSlowReplicas`.

**Costs.** When two replicas of a shard go silent, the spends under way fail after six seconds in place of one. After a cut of that length the link recovers at TCP's pace, and not by a new dial. One silent replica costs nothing.
