# The phone's QUIC hello was too large for the smallest IPv6 path

**Found by** an independent test, by a model.

**How it showed.** On a path that drops packets over 1,280 bytes and sends no ICMP, 10 of 10 questions failed at their deadline.

**Cause.** A hello's size states its priority, as 1,276 to 1,279 bytes. IPv6 and UDP add 48.

**Fix.** Over IPv6 the phone takes those 48 off, and relays read either size. Doing so everywhere was tried first, and a question of 38,000 bytes then no longer left in the first flight. Over IPv6 it does not.

**Tests.** `TestNoDatagramIsTooLargeForTheSmallestIPv6Path`.
