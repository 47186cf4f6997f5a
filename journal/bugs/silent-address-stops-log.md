# A silent IPv6 route to the witnesses stopped the log

**Found by** an independent test of clocks and networks, by a model.

**How it showed.** An order was acknowledged after 140 s, though IPv4 worked.

**Cause.** The dialer shared its time among a name's addresses only if it had a deadline, and net/http gives it none.

**Fix.** Every server's dial tries the next address after 250 ms, and keeps the first connection that opens.

**Tests.** `dial.TestASilentAddressHidesNoOtherFromADialWithNoDeadline`.
