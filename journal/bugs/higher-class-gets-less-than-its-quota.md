# An account that moved to a higher class got less than its quota

**Found by** an independent test of the stored core, by a model. Script: `higher-class-gets-less-than-its-quota`.

**How it showed.** An account took 2 tokens at a quota of 3, and moved to a quota of 20. It got 6 that day.

**Cause.** The issuer spent a whole slot of 16 and credited 3. It also kept credit by class.

**Fix.** Credit is kept by day. The issuer that wins a slot keeps its rest too, which becomes credit when a request or a peer shows a higher quota.
The issuers' counts of signed tokens hold an account that moves down to its lower quota.

**What is left.** A slot that `dd575e06` bought in part stays so until midnight.

**Test.** `issuer.TestAHigherClassGetsTheRestOfASlot`, and `TestSimulatedIssuersSignExactlyTheQuota`.
