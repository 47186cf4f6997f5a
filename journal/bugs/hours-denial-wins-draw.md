# An hour's denial won a chat a new draw

**Found by** the project's own list of known limits.

**How it showed.** Servers could fail a chat for an hour, after which its next turn in other words was a free draw with all its history.

**Cause.** A chat went idle whether or not it was owed an answer.

**Fix.** A chat with an unanswered turn does not go idle.

**Test.** A case of `TestAVictimsHabitsGiveNoAttackAnEdge`.
