# A bundle that had been refused ended a question after a good one had come

**Found by** an independent check of clients' records under faults, by a model, in one turn of 6,303 calls. It was then shown on a simulated clock.

**How it showed.** A seat restarted in a rollout, and the phone's link dropped everything just after the turn had been sent. Three seconds later the turn ended as `untrusted-node: wrong-release`, in an honest fleet whose node had answered it.

**Cause.** A bundle from before the restart had been refused under the newer view. That is a lasting fault, which leaves a call with no deadline 3 s. The good bundle that followed ended neither that time nor the fault's place as the call's reason.
The same mistake had been mended for [a view that was too old](old-view-ends-turn.md).

**Fix.** Both are dropped once an envelope is sealed.

**A wrong guess.** Dropping them when a bundle is admitted let one with an unusable key, which fails only at the seal, hold a call for 30 s. `TestRefusalsSealNothing` caught it.

**Test.** `TestABadBundleIsForgottenOnceAGoodOneHasCome`.
