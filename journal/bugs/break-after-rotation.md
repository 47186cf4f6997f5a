# A break soon after a rotation failed questions with `token-expired`

**Found by** an independent test, by a model.

**How it showed.** The token key rotated, and 30 s later one shard of two was killed for 5 s. 10 of 50 clients failed within 6.1 s, with deadlines of 60 s.

**Cause.** A call took any key that was later than its token's for the one that follows a break, and so spent its last attempt on a key that was as dead. The gateway made the same comparison, and called an earlier key expired before the next was logged.
A token that had been sealed once was also sealed again after the view had withdrawn its key.

**Fix.** The key has come only if the view has withdrawn the token, has changed its key since the first refusal, or maps it to other shards, or else after 20 s. A gateway says `ledger-unavailable` for every listed key while a shard refuses the one in use. The controller unlists the earlier key only together with naming the next. Each new envelope checks its token's key.

A first try compared with the key under which the token was taken. That failed in one run of two: a phone takes its token under a stored view, and sees the rotation only afterwards.
The second still failed in seven runs of eight, and a trace showed why: the controller unlisted the earlier key half a second before it named the next, which sent phones on to the dead key in use.

**Test.** `keystories.TestABreakSoonAfterARotationFailsNoQuestionThatHasTwoAttempts` and `gateway.TestAnEarlierKeyIsNotCalledExpiredWhileTheOneInUseIsLostToo`.
