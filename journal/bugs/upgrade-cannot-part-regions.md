# Regions that shared hosts could not be parted without voiding a shard

**Found by** an independent test, by a model.

**How it showed.** A fleet of `dd575e06` had two regions on three hosts. Provisioning refused to move one ledger replica, since hosts were still shared, and refused to move all three, since that loses their tokens.

**Cause.** Two new refusals left no step between them.

**Fix.** A ledger or log replica that stays where it was provisioned before is not counted, and provisioning says that it must still move. Neither reads a question. Every other machine must leave at once, and no new replica can be put on a shared host.

**Test.** `provision.TestReplicasLeaveAHostOfAnotherRegionOneAtATime`.
