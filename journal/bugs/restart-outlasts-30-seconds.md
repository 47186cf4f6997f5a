# A turn that waited for its seat's restart outlasted the call's 30 s

**Found by** a review, by a model. It was a regression from the fix of [rollout-costs-chats-redraws](rollout-costs-chats-redraws.md).

**How it showed.** A call with no deadline could now take 150 s, where 30 s is promised.

**Cause.** If a model loads for longer than a call may last,
a turn must be late, fail or move, and each breaks a promise.

**Fix.** The library now keeps its 30 s: it waits for 20, and then pays to move, as a call with a deadline does. The proxy keeps the long wait,
since its clients have limits of their own, which it cannot see, and hang up when those pass.

**Test.** `TestATurnWaitsForItsSeatsPlannedRestart`.
