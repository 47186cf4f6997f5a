# An issuer's crash cost the batch of a request that had been given up

**Found by** a model, while it checked the promise that a crash costs an account at most 15 tokens.

**How it showed.** A phone asked for 128 tokens and gave up before a slow ledger had answered. The issuer crashed a minute later, and the account got 128 of its 256.
The same followed a request that was given up while it was signed, and one whose claims the ledger stored and never answered.

**Cause.** Such a request leaves its whole batch in the issuer's memory, as credit or as undecided claims, until the account next asks that issuer.

**Fix.** Once an account's holding has rested for half a second to a second, the issuer exchanges each 16 tokens of credit for a spare slot with a random number, and abandons each claim that may have won. It writes those numbers and owners to its disk.
Neither gives a token until it is won in the ledger, by this run or a later one. So the file is no credit, and an old or copied disk gives nothing twice.

**Weighed and dropped.**

| Way | Why not |
|---|---|
| Store the credit, and delete it before signing | A snapshot of the disk would sign it again |
| Store the claims' owners | Two runs would get the same yes |
| Hand the credit to a peer | The peer's crash would lose it |
| Set it aside at once | A peer that is about to borrow it, or a prompt retry, would wait for the slow ledger again |
| Buy one slot at a time | A batch would take 16 round trips, and one that is given up while it is signed would still be lost |

**Tests.** `issuer.TestACrashDoesNotCostTheBatchOfARequestThatFailed`, for all three kinds. It replaces an expected failure whose issuers had no disk. `TestCopiesOfSpareSlotsGiveNothingTwice`. The simulation's issuers now set slots aside too.

**Costs, and what is left.** One small synced file for each such request. The account's next request there calls the ledger once more, or twice after an abandoned claim.
A crash [under a request](../lost-data-that-stays.md), or in the second after it, still costs its batch. So does a crash that takes the disk too.
