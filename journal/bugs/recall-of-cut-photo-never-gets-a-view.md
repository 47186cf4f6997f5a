# A named question whose upload was cut failed at every retry

**Found by** an independent test, by a model, before any release had it. Script: `recall-of-cut-photo-never-gets-a-view`.

**How it showed.** An app was killed in a photo's upload, and sent the same named request 27 s later. Each retry ended as `unavailable` after 30 s. So did one with a history in place of the photo, and one whose release had been revoked.

**Cause.** The node said that it lacked a part. With the gate shut, the question took that to mean that its part must wait for a view, and counted no failure. But a recall has no part, so it asked for no view either.

**Fix.** Only a question that owes a part waits for the gate. A recall counts the failure, and asks again.

**Tests.** `scenario.TestARecallOfACutUploadIsAskedAgainWhateverTheGateSays`. `question.FuzzMachine` now plays the gate, paid envelopes and recalls, and finds this bug in 7 of its 2,000 seeds.
