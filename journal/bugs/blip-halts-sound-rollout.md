# A cut of 4 s at one machine halted a sound rollout

**Found by** an independent test of [the fix that caused it](hang-excused-while-finishing.md), by a model. Script: `blip-halts-sound-rollout`.

**How it showed.** Two seats of one machine were finishing answers early in a rollout. Two seconds into the cut, it halted.

**Cause.** Such seats counted toward the halt as soon as their platform was silent.

**Fix.** They keep their places in the trial at once, which is what bounds the loss, and count toward the halt only after 9 s of silence. That was a proof's time at first, which the script's fleet has set to 1 s.

**Test.** `plan.TestAShortCutOfSeatsThatAreFinishingHaltsNothing`.
