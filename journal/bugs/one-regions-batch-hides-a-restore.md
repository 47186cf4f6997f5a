# One region's batch hid a restore from another region

**Found by** an independent test, by a model. It came with [the fix for an app's own storage](own-storage-can-be-sent-to-issuer.md).

**How it showed.** An app kept its folder inside a `Storage` that encrypts, and asked a model in each of two regions. The folder was restored after its tokens were spent, and the client noticed.
After `Refill` for one region, the first question for the other failed as `unavailable`.

**Cause.** For an app's own storage, a restore is noted as `Refills.Failed`. Any batch clears that note, and only a folder's sign of a restore was first passed on to the tokens.
So the phone had no reason left to renew the other region's.

**Fix.** Before it buys a batch, the wallet marks every region's tokens as doubted on either sign. No stored format changed.

**Cost.** A question that fails after its tokens were refused leaves the same note. So the next batch may bring forward one refill in each region. Refusals still buy at most one batch a day.

**Test.** `wallet.TestOneRegionsBatchDoesNotHideARestoreFromAnother`.

**What is left** is older, and shows with any storage. With no `Refill`, the first region's question uses the day's one renewal, and the second region's questions fail until its scheduled refill comes.
A renewal for each region would end that, but would break the promise that refusals send a phone to an issuer at most once a day. Buying before a doubted token is sent might keep both, and has not been tried.
`wallet.TestKnownIssueARestoredWalletIsRenewedInOnlyOneRegion` shows it.
