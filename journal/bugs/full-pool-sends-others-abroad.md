# One full pool sent another model's questions abroad

**Found by** an independent test, by a model.

**How it showed.** An app used two models in two regions. With one pool of its first region full, questions for the idle pool beside it were answered in the second.

**Cause.** A device stored the loss of the whole region, whatever had failed there.

**Fix.** If the region gave a view during the call, its relays work, and the loss holds only for requests with the same first choice.

**Cost.** If a region's relays work and all its pools are dead, each model finds that out for itself, which may cost each a redraw until the controller closes the pools.

**Test.** `scenario.TestOnePoolsFailuresSendNoOtherModelAbroad`.
