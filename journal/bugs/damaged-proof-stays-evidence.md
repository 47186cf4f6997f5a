# A damaged proof stayed as evidence against an honest log

**Found by** two independent tests of the phone, by a model. Scripts: `damaged-proof-stays-evidence`, `refuted-evidence-stays`.

**How it showed.** `Status().Evidence` stayed set after a good proof, if the app had restarted in between.

**Cause.** Only memory said that there was evidence to refute, and only the very same checkpoint refuted it.

**Fix.** A client looks at the stored evidence after its first good view. If the log has outgrown a disputed checkpoint, it asks a relay for a proof from that one to
its own, in the background and at most every ten minutes. Dropping the piece on any good view would have let a log erase the evidence of a real fork.

**Tests.** `TestADamagedProofDoesNotStayAsEvidence`. `TestARealForksEvidenceIsKept` holds the other side.

**Cost.** One more read of the storage in a client's life.
