# A new digest key stopped a replica with a bad disk

**Found by** an independent test of shards, keys and witnesses, by a model.

**How it showed.** Two replicas of three voted from memory, with hung or full disks. After a rotation of the digest key, 0 of 4 phones were answered.

**Cause.** A replica wrote the file `digest-keys` under the lock that votes need, and took the key only if that succeeded.

**Fix.** It holds the key at once, and a goroutine of its own writes the file, and tries again each second. The log's check value and the peers' bind the key meanwhile.

**Test.** `ledger.TestANewKeyIsHeldThoughItCannotBeRecorded`.
