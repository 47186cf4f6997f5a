# A seat that began with the app's disclaimer attracted other chats

**Found by** an independent test of [an earlier fix](edited-history-draws-again.md), by a model.

**How it showed.** A seat that began its answer with the app's disclaimer was the most exact match for every chat that opened alike.

**Cause.** The most exact match won, also if its chat had gone on.

**Fix.** A chat that is waiting at that turn comes before a more exact one that has gone on,
so such a seat gains at most one chat for each of its own that has no second turn. The price is that an edit of a chat's second turn goes to another chat with the same opening, if one is waiting there. [A later fix](regenerated-turn-visits-old-seats.md) lowered that price.

**Test.** `draw.TestASeatAttractsNoOtherThread`.
