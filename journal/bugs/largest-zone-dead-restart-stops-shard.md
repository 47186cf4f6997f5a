# A planned restart stops a shard once the largest zone is dead

**Found by** an independent test of the fixes to the ledger, by a model. Script: `largest-zone-dead-restart-stops-shard`.

**How it showed.** With four gateways and four issuers, five were needed and four were left.

**Cause.** The count of spenders that must vouch can exceed those outside the largest zone.

**Fix.** [Count zones](cold-start-waits-for-third-spender.md). That alone left `topology --gateways 2 --issuers 2`, which had all four in two zones, so its issuers are now in the second and third.
The finder's script then had 40 of 40 tokens accepted.

**What is left.** A fleet whose spenders are all in two zones, and which has lost the one with half or more of them, still waits. Its replicas cannot tell that from old disks and a zone that was away. Removing the lost spenders from the topology ends the wait.

**Tests.** `ledger.TestAColdStartNeedsSpendersOfTwoZonesOrMost`, `topology.TestAStandardFleetThatLosesAZoneHasSpendersInTwoOthers`.
