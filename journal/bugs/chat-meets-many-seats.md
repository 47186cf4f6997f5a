# One chat could be read by any number of seats

**Found by** an independent test of the phone's guards, by a model. The hour's denial was a known limit.

**How it showed.** An app made 32 other requests between turns, and a gateway refused each turn once. A chat of 16 turns was read by 15 seats, where 5 are promised.
Servers could also fail a chat for an hour, after which its next turn in other words was a free draw with all its history.

**Cause.** A move looked only at the device's budget, which every other request refills. A chat went idle whether or not it was owed an answer.

**Fix.** A tie counts its moves: 4, and up to 8 from seats that have been barred for ten minutes. A chat with an unanswered turn does not go idle.

**Tests.** `draw.TestAChatsMovesAreBoundedWhateverTheBudget` and `TestAVictimsHabitsGiveNoAttackAnEdge`.

**Costs.** A chat that has moved four times and loses its seat again waits ten minutes, even with redraws in the budget.
