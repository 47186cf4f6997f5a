# A large batch of tokens never arrived on a slow link

**Found by** an independent test of slow links, by a model.

**How it showed.** On a 40 kbit/s uplink a phone with an empty wallet, whose batches had grown to 64, got no answer.

**Cause.** A request to an issuer had no allowance for its 16 KB, so it was hedged at once, and the copies shared the link.

**Fix.** It has one round trip more for each 2 KiB.

**Tests.** `TestABatchOnASlowUplinkIsBoughtOnce`.

**Cost.** A silent issuer is left one to eight round trips later.
