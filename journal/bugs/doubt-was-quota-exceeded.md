# An account with quota left was told that it had none

**Found by** an independent test of the stored core, by a model. Scripts: `planned-restart-refuses-credit` and `restart-in-log-outage-refuses-credit`. The case of an issuer that is down was a known issue.

**How it showed.** After an issuer's planned restart, 12 to 19 of 160 accounts with 8 of 10 tokens left got 429, which apps take as final. After a restart while the log was down, 20 of 20 did.

**Cause.** The issuer refused whenever it had found no credit, whatever the reason: a peer was silent, a peer was still taking over its stored credit, or it knew of no peer.

**Fix.** A 429 needs proof, and anything less is `unavailable`. Requests wait for the stored credit. An issuer [knows its peers without the log](lost-disk-in-log-outage-gets-no-keys.md).

**Test.** `issuer.TestAnAbsentIssuersCreditDoesNotCountAsUsed`, `TestPeersThatDoNotAnswerHoldBackOnlyTheirCredit`, which had expected the false 429, and `TestSimulatedIssuersSignExactlyTheQuota`.

**A fault of that fix.** An independent test, by a model, showed that an account which had truly had its quota got `unavailable` while an issuer that had signed some of it was down.
The issuer that signs the last token now tells the others (`TestAQuotaThatHasEndedIsRefusedWhileOtherIssuersAreDown`).

**Cost.** An account whose quota ends while such an issuer is down gets `unavailable` until it is back.
