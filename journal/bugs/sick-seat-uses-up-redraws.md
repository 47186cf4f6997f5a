# A slow node used up redraws, and a question failed beside eight sound seats

**Found by** CI, on a commit that had passed it twice on another machine. `TestIncidentASlowNodeLeavesTheDrawWithinAMinute` lost 1 question of 3,001 with `engine-failed`.

**How it showed.** We logged each phone's redraws in three more runs, which all passed. The slow seat turned questions away for 25 s while phones still drew it. Each of the 200 phones asked six times in that span, and up to five in a run met it three times.
A fourth meeting fails the question. With one seat in nine that is about one run in three, by calculation. The failed run kept no such log, so that this was its cause is inferred from the error and these counts.

**Causes.** There were two.

- A node was meant to leave the draw once it had turned questions away for 10 s. It counted from the time when a test that is still waiting turns them away, which is 15 s after that test began. A crawling server fails its test after 6 s, so it turned questions away for 19 s. Phones' views added the rest.
- A phone kept its last redraw when a seat's engine failed, as it does when a seat is busy. It asked the same seat again, took the second failure for the question's fault, and gave up.

**Fix.** The 10 s also count from a failed test. The server must still have done no useful work for `first_token`, since a sound one may pause so long for a photo. And the last redraw may leave a failing engine, as it may a dead seat.
At first that held for retries too. An independent test, by a model, emptied a budget by asking four times a question that every engine fails, and another chat then could not leave its dead node. A retry now keeps the last redraw.

Either alone would have left about one run in fifty failing, by the same calculation. With both, the span was 17 to 18 s in three runs, and a phone must meet the seat five times in it.

**What stays.** That can still happen, in about one run in a thousand: four redraws are all that a phone has. llama.cpp reports the prompts that it reads as work, so there the seat can stay for `first_token` after the last of them.

**Cost.** Where every engine fails, a new question can spend a device's last redraw. A chat whose node then dies waits ten minutes.
A server that is slow for 15 to 25 s now leaves the draw for a few seconds, where it stayed before. That test saw it with three pauses of 7 s, two of 12 s and a crawl of 20 s, and not with one pause of 14 s or two of 7 s.

**Tests.** `model.TestANodeThatTurnsQuestionsAwayLeavesTheDrawInTenSeconds` and `scenario.TestTheLastRedrawLeavesASeatWhoseEngineFails` failed before, and `scenario.TestAQuestionThatBreaksEveryEngineLeavesARedrawHoweverOftenItIsAsked` with the first form. `model.TestAPauseWithinFirstTokenTakesNoSeatOut` fails if the condition on `first_token` is left out. The incident's test is unchanged, and passed 14 runs of 14 on three cores each.

**A wrong guess.** The first form of that last test passed without the condition: a test fails only when its pause ends, so it takes two pauses.
