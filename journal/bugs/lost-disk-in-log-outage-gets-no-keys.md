# A machine that lost its disk while the log was down got no keys

**Found by** an independent test of the stored core, by a model. Script: `lost-disk-in-log-outage-gets-no-keys`.

**How it showed.** Gateways and issuers lost their disks one zone at a time, 20 s apart. None got the keys back, so after the third zone every copy was gone, and 12 of 12 phones failed.

**Cause.** Only the log's order named a machine's peers, and that was kept in memory. A machine that had restarted asked nobody for keys, and gave them to nobody.

**Fix.** A machine stores the log's last list, and one with no list goes by its config. A config may still name a stolen machine, so the removals are stored too, and travel with each key.
Removals from a peer or the disk last only until the log speaks, or one machine could shut out another for good.

With that every machine had its keys, and 12 of 12 phones still failed: only the controller told a gateway where the nodes are. A gateway that lacks an address, and cannot reach the controller, now asks its peers.

**Test.** `keys.TestKeysOutliveEveryDiskInTurnWhileTheLogIsDown`, `TestAMachineThatRestartsWhileTheLogIsDownKnowsItsPeers` and `TestARemovedMachineGetsNoNewKeyWhileTheLogIsDown`, and `gateway.TestAGatewayGetsTheAddressesThatItLacksFromAPeer`.

**Cost.** A gateway's config gains `peers`, which `dd575e06` refuses. So provisioning comes after the upgrade, as in earlier releases.
