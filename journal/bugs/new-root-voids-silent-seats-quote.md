# A new trust root left a seat listed that every phone refused

**Found by** an independent test, by a model.

**How it showed.** A seat's quote had five cosignatures, and its platform was paused. An eighth witness raised the quorum to six. The seat stayed live, and 11 of one phone's 90 questions failed with `untrusted-node`.

**Cause.** Phones check a quote under the root in force, and only a running platform can quote again. The controller left a seat listed for as long as gateways reached it.

**Fix.** The controller notes a root that raises the quorum, drops a witness or a hardware authority, or demands hardware. A seat whose platform is silent then, or falls silent within the 30 s in which it would have heard, is sick. Refusing such a root was the other choice, and would have let one paused machine hold up the removal of a stolen key.

**Tests.** `TestASeatThatCannotQuoteUnderAStricterRootGoesOut`.
