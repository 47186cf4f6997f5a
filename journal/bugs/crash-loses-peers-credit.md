# An issuer's crash also loses its peers' credit

**Found by** an independent test of stored state, by a model. Script: `crash-loses-peers-credit`.

**How it showed.** An issuer asked two peers for credit while their replies were cut off. Ten quiet seconds after the cut it was killed, and accounts lost up to 30 of their 32 tokens, where 15 is promised.

**Cause.** The peers had moved the credit to the asker's book. The asker never heard of it, so it set none aside, and the book's ID died with it.

**Fix.** An issuer keeps each account's last unanswered query to each peer, and repeats it until it is answered, the peer is unlisted or the day's book ends.
The repeat is the same message, which the running totals already make harmless, so no more can be signed and peers need no change. The script's accounts now lose 14.

**Rejected.** A repeat that wants nothing: after a pause it can overtake the first query, and miss its credit.

**Test.** `TestACrashDoesNotCostTheCreditOfRepliesThatNeverCame`, with lost replies and with queries that come late.

**Costs, and what is left.** A peer that is down gets a call every half second while a query waits, and the asker remembers up to 131,072 queries for it. A peer that never saw the query now lends on its return.
A crash before the reply gets through still loses the credit (`TestKnownIssueACrashWhileRepliesAreCutOffCostsThePeersCredit`), and a planned stop forgets the queries.
To close that, a lender would have to keep its credit until the asker confirms, which is a new protocol and was not tried.
