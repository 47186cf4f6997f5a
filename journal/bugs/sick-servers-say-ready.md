# Servers whose copy of the log had frozen said that they were ready

**Found by** independent tests of the log, the ledger and a running fleet, by models. Scripts: `frozen-log-copy-is-ready`, `frozen-log-stays-ready`, `frozen-mirror-stays-ready`.

**How it showed.** `/readyz` said `ready` with a copy of the log that had expired.

**Cause.** A mirror asked only whether it had ever had a checkpoint.

**Fix.** A mirror is unready once its manifest has expired, and a gateway's or issuer's also after a minute out of touch with the log. A relay waits for the expiry, so that a balancer does not drop every relay when the log is down.

**Test.** `mirror.TestAFrozenCopyOfTheLogEndsReadiness`.

**See also** [hung-disk-stays-ready](hung-disk-stays-ready.md), [gateway-without-nodes-stays-in-use](gateway-without-nodes-stays-in-use.md).
