# A second planned stop forfeits the heir

**Found by** an independent test of the fixes to the ledger, by a model. Script: `second-stop-forfeits-the-heir`.

**How it showed.** Beside a dead replica, a second SIGTERM before the restarted one voted stopped the shard.

**Cause.** The inheritance goes to the first run that announces itself, which hands nothing back if it never voted.

**The rule to keep.** An heir answers for a replica only while no run of it can have voted since the handover. An announcement meant "may vote", for good.

**Fix.** A run that ends in order before it has voted tells its peers so, and the heir answers to the next run. That covers a stop at any moment of a start, a port that is taken, and a start on the wrong folder.
A run also announces itself to an heir only once the spenders have come, so that even a crash during that long wait costs nothing. That alone was the finder's proposal, and left the time of the copy open.
An announcement by a second run ends the inheritance for good, or a late withdrawal by the first would bring it back after the second had voted.

**Tests.** `sim.TestAStopAtAnyMomentOfAStartKeepsTheHeir`, `ledger.TestRunsThatNeverVoteLeaveTheHeirToTheNext`. `sim.TestSchedulesThatLeaveAnHeirBehind` catches three more weakened rules.
It missed "a run votes after it has withdrawn" until the withdrawal came at a random moment, since that needs the last copy to be on its way.

**Costs.** A replica that stops before it votes waits up to 2 s for a silent peer. One whose peers are both silent, or whose only peer is of `04e153e`, takes 10 s to stop.

**See also** [handover-claimed-falsely](handover-claimed-falsely.md).
