# A new peer stops the witnesses while two are dead

**Found by** an independent test of the fixes to the log, by a model. Script: `new-peer-stops-witnesses`.

**How it showed.** The five that were left stopped cosigning once their configs named a new peer.

**Cause.** A change of peers drops a witness's claim to its key. A new claim needs five peers, and the new witness reports nothing until the log asks it.

**Fix.** The claim stands across a change of peers. The next checkpoint's deposit carries its incarnation to the new ones, and a new witness also learns it when it catches up.

**Tests.** `witness.TestANewPeerNeedsNoNewClaim`, and `TestAClaimThatIsKeptHidesNoTwin` for what the claim is for.
