# Regions that shared hosts could not be parted without voiding a shard

**Found by** an independent test, by a model.

**How it showed.** A fleet of `dd575e06` had two regions on three hosts. Provisioning refused to move one ledger replica, since hosts were still shared, and refused to move all three, since that loses their tokens.

**Cause.** Two new refusals left no step between them.

**Fix.** Ledger or log replicas of two regions that stay on the host where they were provisioned before are not counted, and provisioning says that they must still move. Neither kind reads a question. Every other machine must leave at once, and no new replica can be put on a shared host.
Our first fix excused every replica that stayed. An independent test, by a model, then put a platform on the host of another region's lone replica.

**Test.** `provision.TestReplicasLeaveAHostOfAnotherRegionOneAtATime`.
