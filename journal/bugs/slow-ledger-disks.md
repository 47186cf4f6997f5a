# Slow ledger disks were taken for dead, and burned tokens

**Found by** the project's own fault runs. A model's script showed it again: with syncs of 0.7 s, 526 of 2,000 tokens were lost. Scripts: `known-J10-slow-disks-lose-tokens`, `known-j10-slow-ledger`.

**Cause.** A spender dropped a link after a second of silence or two of lateness, and with it the votes that were on their way. The replicas had stored those spends.

**Fix.** The link stays while an undecided spend hangs on it, for up to six seconds. New spends still stop after a second of silence, and fail with their tokens unspent.
The same script then lost none: 1,911 spends were accepted, and the other 89 were refused unspent.

A heartbeat that tells slow from dead was no option, since a replica syncs on its only processor.

**Test.** `ledger.TestASpendOutwaitsSlowReplicas`.

**Costs.** When two replicas of a shard go silent, the spends under way fail after six seconds in place of one. After a cut of that length the link recovers at TCP's pace, and not by a new dial. One silent replica costs nothing.

**The two tests that failed with `ledger-unavailable`** ([laptop-tests.md](../laptop-tests.md)) were most likely this bug. Their names were not kept, but only the tests of `hop` had a real ledger and a phone that never retries, and their three replicas share one disk.
With syncs made to stall for 1.8 s in every 4, four of those tests ran three times each. At `a8789e8`, 5 of the 12 runs failed, in two tests, with that code, and none without the stall. With this fix none of 11 did.
The twelfth never started, since a port of its was taken, most likely by the older tests that ran beside it. A spend that starts after the first second of a stall is still refused, with its token unspent, so such a test can still meet that code.
