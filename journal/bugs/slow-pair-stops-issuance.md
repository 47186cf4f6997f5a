# Two slow disks beside a dead replica stop issuance

**Found by** an independent test of the fixes to the ledger, by a model. Script: `slow-pair-stops-issuance`.

**How it showed.** At 0.8 s a sync, 8 to 10 of 10 requests for tokens got 503, against 0 or 1 with `9d870d3`. Phones' retries succeeded.

**Cause.** Two live replicas are now asked in turn, and the issuer still gives up at 2 s.

**Fix.** The issuer has no limit of its own for a spend any more. The ledger's client ends each one, and the request's 10 s bound the whole. A phone does not depend on a quick refusal, since it asks another issuer by its own timer.
On an overloaded machine the finder's script then had 1 of 10 requests fail, and its control none.

**Weighed and dropped.** Asking both replicas at once for quota. Two issuers that search for an account's last slots would then split the votes, and lose the slot.

**Tests.** `issuer.TestARequestOutwaitsTwoSlowDisks`. `TestAYesThatComesTooLateIsKeptAsCredit` now ends its request by the request's own limit.

**Costs.** A request whose spend was under way when its shard fell silent is refused after up to 6 s, in place of 2. Later ones still fail at once.
