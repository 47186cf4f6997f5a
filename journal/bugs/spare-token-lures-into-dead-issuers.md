# A token of one region let a question draw in another, whose issuers were dead

**Found by** an independent test, by a model.

**How it showed.** A region's issuers were dead, and a device had moved to a farther one. After each probe of the first, a new question drew a seat there and had to pay to leave. With no redraw it failed.

**Cause.** The question took a token of the second region as it began. The probe then ended the first one's loss, and that token still counted as a reason not to visit an issuer before the draw.

**Fix.** A token, and what the call last saw of the wallet, count only for their own region. A draw whose region has changed since it was decided is decided again.

After each probe, one question still waited until it had found those issuers dead. That was [mended later](../stranded-phones.md#dead-issuers).

**Test.** `scenario.TestAnotherRegionsTokenLuresNoQuestionToDeadIssuers`.
