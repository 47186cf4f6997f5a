# One region's batch hid a restore from another region

**Found by** an independent test, by a model. It came with [the fix for an app's own storage](own-storage-can-be-sent-to-issuer.md).

**How it showed.** An app kept its folder inside a `Storage` that encrypts, and asked a model in each of two regions. The folder was restored after its tokens were spent, and the client noticed.
After `Refill` for one region, the first question for the other failed as `unavailable`.

**Cause.** For an app's own storage, a restore is noted as `Refills.Failed`. Any batch clears that note, and only a folder's sign of a restore was first passed on to the tokens.
So the phone had no reason left to renew the other region's.

**Fix.** Before it buys a batch, the wallet marks every region's tokens as doubted on either sign. No stored format changed.

**Cost.** A question that fails after its tokens were refused leaves the same note. So the next batch may bring forward one refill in each region. Refusals still buy at most one batch a day.

**Test.** `wallet.TestOneRegionsBatchDoesNotHideARestoreFromAnother`.

**An older fault** showed with any storage. With no `Refill`, the first region's question used the day's one renewal, and the second region's questions failed until its scheduled refill came.
They now wait for that refill, whose time no gateway has a say in. While all of a region's tokens are doubted it comes within 4 s of a question's start, in place of 15.
That question follows its tokens, as [any that waits for them](timing-ties-an-account.md) does.

A renewal for each region would have broken the promise of one a day. Renewing all regions at once would have marked the account as the one that came to several issuers in that instant.
`wallet.TestARestoredWalletIsRenewedInEachRegion` and `scenario.TestARestoredWalletFailsNoQuestionInEitherOfTwoRegions` show it.
