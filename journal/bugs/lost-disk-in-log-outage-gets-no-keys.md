# A machine that lost its disk while the log was down got no keys

**Found by** an independent test of the stored core, by a model. Script: `lost-disk-in-log-outage-gets-no-keys`.

**How it showed.** Gateways and issuers lost their disks one zone at a time, 20 s apart. None got the keys back, so after the third zone every copy was gone, and 12 of 12 phones failed.

**Cause.** Only the log's order named a machine's peers, and that was kept in memory. A machine that had restarted asked nobody for keys, and gave them to nobody.

**Fix.** A machine stores the log's last list, and one with no list goes by its config. A config may still name a stolen machine, so the removals are stored too, and travel with each key.
Removals from a peer or the disk last only until the log speaks, or one machine could shut out another for good.

**Test.** `keys.TestKeysOutliveEveryDiskInTurnWhileTheLogIsDown`, `TestAMachineThatRestartsWhileTheLogIsDownKnowsItsPeers` and `TestARemovedMachineGetsNoNewKeyWhileTheLogIsDown`.

**Cost.** A gateway's config gains `peers`, which `dd575e06` refuses. So provisioning comes after the upgrade, as in earlier releases.
