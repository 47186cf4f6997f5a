# A platform booted the release that had brought it down

**Found by** a review of the system, by a model, and shown on the real programs by an independent test. Script: `known-D20-stored-release-at-boot`.

**How it showed.** A machine stopped as soon as B started on it, and B was revoked. It booted, heard no controller for 5 s, and started B.

**Cause.** A platform falls back on its stored orders, so that it can restart while the log is down. It asked only the approval, which a revocation does not change.

**Fix.** A release that replaces other orders is on trial until it has been ready on that machine for 30 s, and the fallback leaves it out. The fallback also drops a release as soon as the platform's copy of the log revokes it.

**Test.** `platform.TestAPlatformBootsNoReleaseThatMayHaveBroughtItDown`, `TestStoredOrdersEndWithTheirReleasesRevocation`.

**Cost.** A platform that restarts within 30 s of a new release, while the controller is away, serves nothing until it is back. `trials.json` is a new file, and a cache as `orders.json` is.

**See also** [trial-never-ends-without-the-log](trial-never-ends-without-the-log.md), [cut-off-platform-starts-revoked-release](cut-off-platform-starts-revoked-release.md).
