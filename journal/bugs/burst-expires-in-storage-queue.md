# A burst of questions expired together in the storage's queue

**Found by** an independent test, by a model. Script: `npm-batch-answers-nothing`.

**How it showed.** Under Node.js, 1,000 short named questions at once got no answer from an idle fleet. One run used up 535 of the account's questions. At 16 at a time, all were answered.

**Cause.** Each call waits several times for the storage's one lock, while its 30 s run. So all advanced together, took their tokens, and ran out of patience together.

**Fix.** At most four new questions wait for that lock at once, and a call's patience starts when its turn comes. Calls that have begun go on beside them.

**Not done.** A bound on the calls that have no chunk yet. Servers could then delay a question's claim, and an outage would queue calls for 30 s each.

**Tests.** `scenario.TestABurstThatTheStorageNeedsMinutesForIsAnswered`.

**Still open.** The script now gets 986 and 993 of 1,000, each for one token. The others end in `unavailable` with no token spent, and that is not traced.
