# A request was told to wait ten minutes, and then a day

**Found by** an independent test of the phone, by a model.

**How it showed.** One button's answer was stopped 15 times, under a system message with the time in it. The phone was told to wait ten minutes, and then a day.

**Cause.** The error named the time until an overdraft, though the tie had no move left and no overdraft could help.

**Fix.** It names the true wait. The day has [its own entry](stop-button-bans-words-for-a-day.md).

**Test.** `draw.TestARequestThatMayNotGoToItsSeatIsToldItsTrueWait`.
