# An issuer's crash also loses its peers' credit

**Found by** an independent test of stored state, by a model. Script: `crash-loses-peers-credit`.

**How it showed.** An issuer asked two peers for credit while their replies were cut off. Ten quiet seconds after the cut it was killed, and accounts lost up to 30 of their 32 tokens, where 15 is promised.

**Cause.** The peers had moved the credit to the asker's book. The asker never heard of it, so it set none aside, and the book's ID died with it.

**Fix.** An issuer keeps each account's last unanswered query to each peer, and repeats it until it is answered, the peer is unlisted or the day's book ends.
The running totals make a repeat harmless, so no more can be signed. The script's accounts now lose 14.

At first the repeat was the very same message. But `dd575e06` has no totals, and gives up credit with each reply, even a lost one. An independent test, by a model, saw 5 and 2 of 300 accounts lose 15 tokens that way in an upgrade.
A repeat now names its amount in a field that that release passes over (`TestARepeatTakesNoCreditFromTheLastRelease`).

**Rejected.** A repeat that wants nothing: after a pause it can overtake the first query, and miss its credit.

**Test.** `TestACrashDoesNotCostTheCreditOfRepliesThatNeverCame`, with lost replies and with queries that come late.

**Costs, and what is left.** A peer that is down gets a call every half second while a query waits, and the asker remembers up to 131,072 queries for it. A peer that never saw the query now lends on its return.
A crash before the reply gets through still loses the credit (`TestKnownIssueACrashWhileRepliesAreCutOffCostsThePeersCredit`), and a planned stop forgets the queries.
To close that, a lender would have to keep its credit until the asker confirms, which is a new protocol and was not tried.
