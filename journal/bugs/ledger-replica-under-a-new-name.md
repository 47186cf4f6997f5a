# A ledger replica under a new name never joined, and the next restart stopped its shard

**Found by** an independent test of the ledger, by a model. Script: `ledger-replica-under-a-new-name`.

**How it showed.** By "Remove a machine", `ledger-0a` was deleted and `ledger-0d` added. Provisioning exited 0. `ledger-0b` then refused its own disk at its next start.

**Cause.** A replica's number is its name's rank, and is written in each journal. Nothing checked that a shard kept its names.

**Fix.** The operator's steps refuse a name that the register lacks in a shard that has others which it knows, and point to `topology replace`. A wholly new shard passes.

**Test.** `provision.TestALedgerReplicaCannotTakeANewName`.
