# A replaced leader acknowledged orders and dropped them

**Found by** an independent test of the log and the controller, by a model. Script: `stale-leader-acknowledges`.

**How it showed.** A leader was paused and cut off, and its peers took other orders. For 2 s after it woke, it acknowledged `seat in 3` and `seat out 4`, and the second printed "Seats 4 are out" of a live seat. 12 of 12 such orders were lost.

**Cause.** An order that changed nothing in the leader's own copy skipped Raft. So did previews and refusals, and commands acted on a `status` from the same copy.

**Fix.** Every order is answered only after a write that a majority took, even a preview or a refusal. Commands that act on the status, or end on it, first give an empty preview, which brings them to a true leader: `release rollback`, the configuration that `release publish` keeps, and the ends of `release rollout` and `seat out`.

**Test.** `controller.TestAReplacedLeaderAnswersNoOrder`.

**Cost.** One replicated write of the controller's state for each preview, refusal and repeat. `status` itself stays a local read, since it must answer while the witnesses are away.
