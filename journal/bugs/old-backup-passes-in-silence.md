# Provisioning from an old backup passed in silence

**Found by** an independent test, by a model. Scripts: `old-backup-cannot-remove-a-machine`, `old-backup-certifies-a-seat-twice` and `t3-later-config-passes-old-backup`.

**How it showed.** A removed gateway was still served by 3 of 3 replicas. A shard in use was dropped, and half of all tokens were refused. A live seat got a second root key. With a later trust root in `--config`, or no relay in reach, retired keys were handed out.

**Cause.** Provisioning asked only which keys and machines the fleet had given up, never which it had gained. It went on if nobody answered.

**Fix.** It also compares the machines that the ledger's folders list, the shards of open epochs, the seats in service or approved, and the witnesses' certificates. If trust roots are missing from the lineage, the folder must have a key in force. A step that cannot compare stops, unless it is the party's first or has `--fleet-down`.

**Tests.** `known_test.go` in `provision`, and `TestAnOldBackupStopsWhileNoRelayAnswers`.

**Costs, and what is left.** A desk that cannot reach the fleet needs the flag at every run, and so does a rerun before the fleet first starts. A ledger replica's folder grows by about 35 bytes for each machine, and knows of a new one only once it is copied. The relays' party cannot ask the ledger. A backup from the middle of a witness's TLS rotation has both authorities, and passes.
