# A busy loop over `.stream()` never learnt that its answer had met the limit

**Found by** an independent test, by a model.

**How it showed.** With OpenAI's SDK 6 and a strict tool, "Take 4 tablets a day only if your doctor agrees." was cut after "day". The loop ended with no exception and no finish reason, 5 of 5 times.

**Cause.** Beside a strict tool the SDK's helper throws by itself at `length`, and before version 7.5 drops that error while the loop is busy. The proxy guarded only against its own errors.

**Fix.** Such a helper gets a cut answer as one event, so it throws while the loop still waits. Log probabilities follow in a second, since the helper counts a first event's twice.

**Tests.** `TestAHelperThatLosesLateErrorsLearnsOfTheLimitInItsFirstEvent`.
