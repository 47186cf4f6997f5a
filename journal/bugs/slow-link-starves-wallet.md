# A large batch of tokens never arrived on a slow link

**Found by** an independent test of slow links, by a model.

**How it showed.** On a 40 kbit/s uplink a phone with an empty wallet, whose batches had grown to 64, got no answer.

**Cause.** A request to an issuer had no allowance for its 16 KB, so it was hedged at once, and the copies shared the link.

**Fix.** It has one round trip more for each 2 KiB. That alone mended 2G, but 4 of 4 questions still failed on a plan throttled to 32 kbit/s, whose
round trip is short. So an issuer that has given a sign also has a second for each 3 KiB, the reply's bytes count as signs, and a visit may take 25 s in place of 10.
The app's `AccountToken` keeps its 10 s. A smaller batch for a question that waits would be quicker, and would tell the issuer that its user is asking.

**Tests.** `TestABatchOnASlowLinkIsBoughtOnce`.

**Cost.** A silent issuer is left one to eight round trips later, and one that stalls after its handshake 0.7 to 5.5 s later.
