# The last seat of a rollout was left crashing, and not named

**Found by** an independent test of the log and the controller, by a model. Script: `last-seat-left-crashing`.

**How it showed.** The release did not start on the last machine. The rollout said "done: 5 moved, 0 failed", and the seat exited in a loop.

**Cause.** A seat that had exited once counted against the release, and no longer as in flight. The rollout ended before the third exit that sends a seat back.

**Fix.** A rollout waits until such a seat has recovered or gone back. A seat that counts neither way, such as one that is held out, also goes back and is named, unless its old release failed as well.

**Test.** `plan.TestAnySeatThatFailsGoesBackAndIsNamed`.
