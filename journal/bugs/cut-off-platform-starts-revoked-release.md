# A platform that was cut off started a revoked release

**Found by** a model, as what the fix of [stored-release-at-boot](stored-release-at-boot.md) had left.

**How it showed.** A platform that was cut off started a release that had been revoked since, however long ago.

**Cause.** Its copy of the log never learnt of the revocation, and stored orders had no age.

**Fix.** It now starts stored orders only while a phone would take its copy of the log, which is for ten minutes.
If the log is down for longer, phones refuse anyway.

**Test.** `platform.TestStoredOrdersWaitForACurrentCopyOfTheLog`.

**Cost.** The seats of a platform that restarts when it alone has been cut off for that long.

**What cannot be fixed.** Within those ten minutes, the platform sees just what it would if the log were down and nothing revoked. It must then start, or a restart during an outage of the log would leave dead seats
that nobody can evict. The seat is out of the manifest, and gateways start no question on it.
