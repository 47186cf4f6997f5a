# A mended journal turned open claims into spends

**Found by** an independent test, by a model. Script: `scrub-burns-open-claims`. No release had it.

**How it showed.** Some claims won one vote during a cut. That replica then mended a flipped bit. Up to 4 of 6 accounts got none of their quota, and `quota-exceeded`.

**Cause.** A peer tells a claim's digest from a plain spend by the vote that follows it in the journal. A mend wrote digests in the order of their hashes.
A refilled replica made the same mistake when it repeated a yes of its lost disk: it had the vote already, and wrote the digest alone.

**Fix.** One function writes such a digest, always with its vote.

**Tests.** `core.TestAClaimIsNoPlainSpendInAMendedOrRefilledJournal`, and mends among the random claims.

**Cost.** A mended journal has 8 bytes more for each claim.
