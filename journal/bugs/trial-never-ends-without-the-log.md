# A release's trial never ended while the log was down

**Found by** an independent test of the operator's tools, by a model. It was a regression from the fix of [stored-release-at-boot](stored-release-at-boot.md). Script: `trial-never-ends-without-the-log`.

**How it showed.** The log went down within 30 s of a seat's move. Platforms that restarted much later ran nothing: 6 and 4 of 6, in two runs.

**Cause.** Trials were judged only on the controller's replies.

**Fix.** They are now judged at each try to reach it.

**Test.** `platform.TestATrialEndsWhileNoControllerAnswers`.
