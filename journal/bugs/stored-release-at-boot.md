# A platform booted the release that had brought it down

**Found by** a review of the system, by a model, and shown on the real programs by an independent test.

**How it showed.** A machine stopped as soon as B started on it, and B was revoked. It booted, heard no controller for 5 s, and started B.

**Cause.** A platform falls back on its stored orders, so that it can restart while the log is down. It asked only the approval, which a revocation does not change.

**Fix.** A release that replaces other orders is on trial until it has been ready on that machine for 30 s, and the fallback leaves it out. The fallback also drops a release as soon as the platform's copy of the log revokes it.

**Test.** `platform.TestAPlatformBootsNoReleaseThatMayHaveBroughtItDown`, `TestStoredOrdersEndWithTheirReleasesRevocation`.

**Cost.** A platform that restarts within 30 s of a new release, while the controller is away, serves nothing until it is back. `trials.json` is a new file, and a cache as `orders.json` is.

**A fault of that fix.** An independent test of the operator's tools, by a model, found that a trial never ended while the log was down, so a platform that restarted much later ran nothing.
Trials were judged only on the controller's replies. They are now judged at each try to reach it. `platform.TestATrialEndsWhileNoControllerAnswers`.

**A platform that is cut off** started a release that had been revoked since, however long ago. It now starts stored orders only while a phone would take its copy of the log, which is for ten minutes.
If the log is down for longer, phones refuse anyway. `platform.TestStoredOrdersWaitForACurrentCopyOfTheLog`. The cost is the seats of a platform that restarts when it alone has been cut off for that long.

**What cannot be fixed.** Within those ten minutes, the platform sees just what it would if the log were down and nothing revoked. It must then start, or a restart during an outage of the log would leave dead seats
that nobody can evict. The seat is out of the manifest, and gateways start no question on it.
