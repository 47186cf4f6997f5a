# A JWT under a withdrawn key looks like an outage

**Found by** an independent test of a fix, by a model. Script: `withdrawn-key-looks-like-an-outage`. **Open**, and a regression of [that fix](new-provider-key-signs-out.md).

**How it showed.** `ask --timeout 3s` ended `unavailable` in 3 runs of 3, where it had said `unauthorized` in 0.1 s. With no deadline the refusal took 5 s.

**Cause.** The issuer holds any JWT under an unknown key until it has read the keys again, and reads are 5 s apart.

**Why the fix stays.** Before it a user with a good JWT was told to sign in again. Now a user with a bad one is told late.

**Not tried.** Waiting only for a JWT that was issued after the last read. It would rest on the provider's clock, and on a key being listed before its first use.

**Test.** `account.TestKnownIssueAJWTUnderAWithdrawnKeyWaitsForARead`.
