# Provisioning from an old backup passed in silence

**Found by** an independent test, by a model. Scripts: `old-backup-cannot-remove-a-machine`, `old-backup-certifies-a-seat-twice` and `t3-later-config-passes-old-backup`.

**How it showed.** A removed gateway was still served by 3 of 3 replicas. A shard in use was dropped, and half of all tokens were refused. A live seat got a second root key. With a later trust root in `--config`, or no relay in reach, retired keys were handed out.

**Cause.** Provisioning asked only which keys and machines the fleet had given up, never which it had gained. It went on if nobody answered.

**Fix.** It also compares the machines that the ledger's folders list, the shards of open epochs, the seats in service or approved, and the witnesses' certificates. If trust roots are missing from the lineage, the folder must have a key in force. A step that cannot compare stops, unless it is the party's first or has `--fleet-down`.

**Tests.** `known_test.go` in `provision`, and `TestAnOldBackupStopsWhileNoRelayAnswers`.

**Costs, and what is left.** A desk that cannot reach the fleet needs the flag at every run, and so does a rerun before the fleet first starts. A ledger replica's folder grows by about 35 bytes for each machine, and knows of a new one only once it is copied. A backup from the middle of a witness's TLS rotation has both authorities, and passes.

## The relays' party

It cannot ask the ledger, so its old backup still passed, and those folders let a removed relay fetch the others' ticket keys.

| Option | Verdict |
|---|---|
| Its provisioning asks the running relays | The party's desk would need a certificate and a way to the relays' private port, or `--fleet-down` at every run |
| A rising serial on the list of members, and relays refuse a lower one | An old backup reaches the same serial after a few changes. Each name's generation already only rises, and two lists of those can be merged |
| Relays store what their peers tell them | A relay that is stolen, and not yet removed, could name all others as removed, and part them for good |
| **A relay stores what its own folders have listed, and tells its peers, who believe it until it is itself removed** | Chosen |

Provisioning still passes, but the folders do no harm. A relay on a new disk hears of the removal in the same message that brings it the keys.
If it also has an old folder, and reaches no relay that remembers, it cannot know: it has the very inputs of a relay from before the removal. Keys that it makes or is given meanwhile can reach the removed relay.

**Tests.** `tickets.TestFoldersFromAnOldBackupLetNoRemovedRelayBackIn` and `TestAStolenRelayPartsTheOthersOnlyUntilItIsRemoved`. They replace a test that only looked into the old folder.
