# A bad sector in `digest-keys` stopped a ledger replica at every start

**Found by** an independent test of the fleet under faults, by a model, as a lead from reading the code.

**How it showed.** The replica exited at every start, though [a bad sector in the journal](bad-sector-stops-ledger-replica.md) needs only a restart.

**Cause.** A failed read of that file was fatal.

**Fix.** The file counts as missing then, as it does with a wrong checksum.

**Test.** `ledger.TestABadSectorInTheRecordOfKeysNeedsOnlyARestart`.
