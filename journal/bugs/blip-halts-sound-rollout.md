# A cut of 4 s at one machine halted a sound rollout

**Found by** an independent test of [the fix that widened it](hang-excused-while-finishing.md), by a model. **Half of it is open.** Script: `blip-halts-sound-rollout`.

**How it showed.** Two seats of one machine were finishing answers early in a rollout. Two seconds into the cut, it halted.

**Cause.** Such seats counted toward the halt as soon as their platform was silent.

**Fix.** They keep their places in the trial at once, which is what bounds the loss, and count toward the halt only after 9 s of silence. That was a proof's time at first, which the script's fleet has set to 1 s.

**Still open.** Two seats that are past finishing count against the release after about 2 s of silence, as they did before: the script halted `65a7568` in 4 of 7 runs, and this code in 1 of 2.
Their wait is timed from the restart, and not from the silence. Giving them the same 9 s should mend it, but would delay every halt for a hang, and was not tried for lack of time to test that.

**Tests.** `plan.TestAShortCutOfSeatsThatAreFinishingHaltsNothing`. `TestKnownIssueAShortCutOfSeatsThatAreLoadingHaltsASoundRollout` is expected to fail.
