# Sick servers said that they were ready

**Found by** independent tests of the log, the ledger and a running fleet, by models.

**How it showed.** `/readyz` said `ready` with a copy of the log that had expired, with a disk that had hung for minutes, and at a gateway that reached no node. Relays kept using that gateway, and 3 to 7 questions in 100 paid for a move from a healthy seat.

**Cause.** A mirror asked only whether it had ever had a checkpoint. Only the log and the ledger watched their disks. A gateway did not count the seats that it reached.

**Fix.** Package `durable` times its writes, and every server is unready while one has taken 10 s. A probe file was rejected, since it would write to folders that must be empty or unchanged. A mirror is unready once its manifest has expired, and a gateway's or issuer's also after a minute out of touch with the log. A relay waits for the expiry, so that a balancer does not drop every relay when the log is down. A gateway that reaches under half of the listed seats is unready, and tells relays that it is behind. Calling it unfit would stop all questions when most of the fleet dies, and calling it stalled would let a relay end its open requests.

**Test.** `durable.TestAWriteThatHangsIsReportedUntilItEnds`, `mirror.TestAFrozenCopyOfTheLogEndsReadiness` and `gateway.TestAGatewayMustReachHalfOfTheListedSeats`.

**Costs, and what is left.** A disk is found to hang only once something is written to it. [A gateway that has just lost its nodes](gateway-without-nodes.md) needed a second fix.
