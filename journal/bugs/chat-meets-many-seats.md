# One chat could be read by any number of seats

**Found by** an independent test of the phone's guards, by a model. Script: `one-chat-meets-more-than-nine`.

**How it showed.** An app made 32 other requests between turns, and a gateway refused each turn once. A chat of 16 turns was read by 15 seats, where 5 are promised.

**Cause.** A move looked only at the device's budget, which every other request refills.

**Fix.** A tie counts its moves: 4, and up to 8 from seats that have been barred for ten minutes.

**Tests.** `draw.TestAChatsMovesAreBoundedWhateverTheBudget` and `TestAVictimsHabitsGiveNoAttackAnEdge`.

**Costs.** A chat that has moved four times and loses its seat again waits ten minutes, even with redraws in the budget.

**See also** [hours-denial-wins-draw](hours-denial-wins-draw.md).
