# A new peer stops the witnesses while two are dead

**Found by** an independent test of the fixes to the log, by a model. **No fix has been tried.** `e2e/known/testdata/new-peer-stops-witnesses` shows it.

**How it showed.** The five that were left stopped cosigning once their configs named a new peer.

**Cause.** A change of peers drops a witness's claim to its key. A new claim needs five peers, and the new witness reports nothing until the log asks it.

**What to try.** Keep the claim across a change of peers.
