# A proposed trust root dropped a bought relay's authority

**Found by** an independent test, by a model.

**How it showed.** A fleet with a bought relay rotated its own TLS authority by the manual. 5 of 5 installed phones were then `offline`, and stayed so after a further root, since they could reach no relay to learn of it.

**Cause.** A topology's proposal lists only the parties' authorities, and `draft` replaced the whole of `tls_roots` with it. Nothing checked that a phone under the new root could still fetch a view.

**Fix.** For a topology's proposal, `draft` keeps the authorities that are no party's. And it refuses any root under whose addresses and authorities it can fetch no view, which covers every other way to strand phones for good: a mistyped address, a relay that was never started, or an authority that was retired too early.

**Tests.** `TestAProposalKeepsABoughtRelaysAuthorityAndDropsARetiredOne`, and the first step of `TestEveryKeyOfTheTrustRootRotates`.
