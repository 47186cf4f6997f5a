# One silent platform stalled a rollout for ever

**Found by** an independent test of the log and the controller, by a model. Script: `silent-platform-stalls-rollout`.

**How it showed.** A platform was paused while its seat drained. After 180 s no seat of six had moved, and `held back:` blamed the load.

**Cause.** A seat whose node serves and whose platform is silent is neither well nor sick, so nothing restarted it, evicted it or called it back.

**Fix.** It is called back, and waits as one that was silent from the start. `held back:` also names downloads, long answers, gateways that disagree and a floor that sick seats leave no room above. The simulation checks each such reason against what is really so.

**Test.** `plan.TestASeatWhosePlatformIsSilentMovesWhenItReturns`.
