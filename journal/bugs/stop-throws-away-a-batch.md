# A stop threw away a batch of tokens

**Found by** an independent test of clients' records, by a model. Script: `stop-throws-away-a-batch`.

**How it showed.** On a 300 ms link users stopped their first question. 3 and 4 of 20 accounts, whose stop met the issuer's reply, then got 35 answers of 40. A kill did the same.

**Cause.** The blinded request lived only as long as the visit, so the issuers' free repeat was never used.

**Fix.** A request is made from a seed, and stored before it is sent. The next purchase sends an open order in place of a new one, so no server gains a say in when the phone visits. An order is void unless it names the wallet's count of batches, so the write that stores its tokens also closes it.

Three other ways lost. Finishing the visit in the background does nothing for a kill. Keeping the order in the device's state would have needed version 9, which shuts out a released program that shares the folder. One order for the whole device would have many processes send it at once, and issuers repeat only three times for nothing: so another process leaves an order alone for 25 s, unless the quota has ended.

**Test.** `wallet.TestABatchWhoseReplyWasLostIsAskedForAgain`, `TestAKillAtAnySaveLosesNoBatchAndStoresNoneTwice`, `TestProcessesThatBuyTogetherLoseNoBatchAndStoreNoneTwice` and `TestAnOrderIsDroppedAfterARestoreOrUnderANewKey`.

**Cost.** Two more saves for each batch. An order is dropped when the token key changes, since a phone asks under one key only. If the user signs in to another account in between, an issuer sees one request from both.

**The fix's first form** caused two bugs, which a second independent test, by a model, found. A folder that was restored from before its first batch showed no sign of that to the wallet, which sent the order again and used spent tokens (`restored-order-spends-tokens-again`). Orders now go wherever the device finds its stamp missing: `TestAnOrderInAFoldersBackupIsNotSentAgain`. And the refusal of an open order for the reserve failed the question that had sent it: `TestTheRefusalOfAnOpenOrderFailsNoQuestion`.

**Still open.** With two orders open, a kill between the two saves that store one voids the other (`second-kill-voids-open-order`). Marking the other as good for the next count beforehand is unsafe on a full disk, where its own closing could then not be recorded.
