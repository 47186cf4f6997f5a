# A quota that two issuers ended together looked like an outage

**Found by** an independent test, by a model.

**How it showed.** Accounts got their last tokens from two issuers at once. After one issuer stopped, the others told 12 of 12 accounts 503, in place of 429.

**Cause.** An issuer announced the end only if its own request reached the quota.

**Fix.** Any survey that shows the end announces it too.

**Tests.** `TestAQuotaThatTwoIssuersEndedTogetherIsKnownWhileOneIsDown`.
