# Gateways went on spending on replaced replicas

**Found by** an independent test, by a model. Script: `t3-replaced-replicas-keep-their-links`.

**How it showed.** Two replicas were replaced in one run and left on. Every folder was copied. Gateways that restarted used the new quorum, and the others the old. 100 of 100 tokens were accepted twice.

**Cause.** Only accepted connections were checked again for removed machines. And two old replicas are a quorum, which the third cannot end.

**Fix.** Each dialled link is checked every 15 s too. Provisioning refuses to replace a quorum of a shard while one of those old machines answers.

**Tests.** `ledger.TestASpenderHangsUpOnReplicasThatItsFolderHasReplaced`, `provision.TestAQuorumIsNotReplacedWhileItRuns`.

**Costs, and what is left.** An old quorum that provisioning cannot reach was [fixed later](replaced-quorum-out-of-reach.md). Dialled HTTP connections are not checked again.
