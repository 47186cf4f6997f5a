# A shard under three new names accepted tokens twice

**Found by** an independent test, by a model. Script: `t3-renamed-shard-accepts-twice`.

**How it showed.** All three machines of a shard got new names and hosts. While folders were copied, 90 of 100 tokens were accepted twice.

**Cause.** Provisioning took a shard with only new names for a new shard.

**Fix.** It refuses them if a machine in service was provisioned for that shard's number, or if one is leaving whose shard it cannot tell. Removing the old ones first is refused while the shard has an open epoch.

**Tests.** `provision.TestAShardCannotTakeAllNewNames`.
