# A cold start waits for a third spender

**Found by** an independent test of the fixes to the ledger, by a model. Script: `cold-start-waits-for-third-spender`.

**How it showed.** With a gateway and an issuer of two zones up, 0 of 40 tokens were accepted, and the replicas said `ready` at first. `9d870d3` accepted 40.

**Cause.** The rule for [rolled-back disks](two-ledger-disks-rolled-back.md) counts spenders, and not zones.

**Fix.** A replica's config has each spender's zone, and spenders of two zones are enough. So is a majority of all, which covers a fleet in one zone, and means that no set of spenders that was enough before is too few now.
The finder's script then had 40 of 40 tokens accepted.

**Weighed and dropped.** Zones alone: with nearly all spenders in one zone, the one gateway elsewhere would be a single point of failure. A zone in the spender's own greeting: it needs a new message, and the replica would not know how many zones there are.

**Tests.** `ledger.TestAColdStartNeedsSpendersOfTwoZonesOrMost`, `ledger.TestAZoneThatWasAwayDoesNotVouchAlone`, `ledger.TestDisksThatGoBackTogetherAcceptNothingTwice`.

**Costs.** In the standard fleet two spenders that have forgotten can vouch for old disks, where it took three. They are still of two zones.

**See also** [voteless-replica-says-ready](voteless-replica-says-ready.md).
