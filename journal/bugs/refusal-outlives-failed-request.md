# An issuer said that the quota was used up while a request could still return it

**Found by** an independent test, by a model, from reading. A unit test then showed it.

**How it showed.** A request asked for 12 tokens, where 10 were left. While it was being signed, another request at that issuer got `quota-exceeded`, which phones take as final.
The first request then failed, and returned its tokens. For ten seconds the issuer went on refusing the account, although a peer had by then borrowed that credit.

**Cause.** An issuer remembers for ten seconds that all issuers were shown to hold nothing. That proof leaves out what the asking request itself has reserved, so it holds only for that request.

**Fix.** The issuer remembers the proof only if the request holds no tokens.

**Test.** `issuer.TestARequestThatTookTheLastTokensAndFailedLeavesNoRefusalBehind`.

**Cost.** The next request of an account may ask the peers once more.
