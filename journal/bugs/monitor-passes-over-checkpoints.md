# The monitor gave a verdict on checkpoints that it had not judged

**Found by** an independent test of the log and the monitor, by a model.

**How it showed.** A phone that had once kept a damaged proof as evidence, and was later held on a fork, was called `consistent`. And a monitor that reached no relay answered `ahead` to 32 true checkpoints and a forked one,
and later said "clean".

**Cause.** Both rest on one false thought, that any one suspect checkpoint stands for the rest. For a phone's folder, only the first piece of evidence was handed in, and not the phone's own checkpoint.
Only 32 checkpoints were kept ahead, since "one is enough for an alert", but true ones clear.

**Fix.** A folder gets the worst verdict on all its evidence and its checkpoint. `ahead` is said only of a checkpoint that is kept. The bound is 1,024, and beyond it the monitor refuses with `overloaded`.
Refusing at 32 would have been true as well, but a monitor that is cut off during one rollout would reach that.

**Tests.** `monitor.TestACheckpointIsCalledAheadOnlyIfItIsKept`, and the phone's folder in `e2e.TestAMonitorPassesARolloutAndProvesAFork`.
That one passed without the fix at first, since proven evidence is stored newest first and so the fork came first.

**Costs.** `monitor.json` can be about a megabyte larger while the monitor is behind.

## Two more of the kind

An independent test of this fix, by a model, left two leads, and both were real.

- A note that could not be verified was passed over if another piece was `ahead`. It may be the fork, under a key that the monitor has yet to read of. Only a proven fork now outranks that error. `monitor.TestANoteThatCannotBeVerifiedIsNotPassedOver`.
- A damaged `monitor.json` lost the checkpoints that were ahead, and one that was handed in before the log had been read again was not stored at all. They are also kept in the file `ahead`, where each proves itself. `monitor.TestADamagedStateKeepsTheCheckpointsThatWereAhead`.
