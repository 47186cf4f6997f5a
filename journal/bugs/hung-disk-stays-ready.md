# A server whose disk had hung said `ready`

**Found by** independent tests of the log, the ledger and a running fleet, by models. Scripts: `hung-disk-stays-ready`, `hung-witness-stays-ready`.

**How it showed.** Gateways, issuers and witnesses said `ready` with a disk that had hung for minutes.

**Cause.** Only the log and the ledger watched their disks.

**Fix.** Package `durable` times its writes, and every server is unready while one has taken 10 s. A probe file was rejected, since it would write to folders that must be empty or unchanged.

**Test.** `durable.TestAWriteThatHangsIsReportedUntilItEnds`.

**What is left.** A disk is found to hang only once something is written to it.
