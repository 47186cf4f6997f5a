# The monitor gave a verdict on checkpoints that it had not judged

**Found by** an independent test of the log and the monitor, by a model. Script: `monitor-skips-phone-checkpoint`.

**How it showed.** A phone that had once kept a damaged proof as evidence, and was later held on a fork, was called `consistent`.

**Cause.** It rests on a false thought, that any one suspect checkpoint stands for the rest. For a phone's folder, only the first piece of evidence was handed in, and not the phone's own checkpoint.

**Fix.** A folder gets the worst verdict on all its evidence and its checkpoint.

**Test.** The phone's folder in `e2e.TestAMonitorPassesARolloutAndProvesAFork`.
That one passed without the fix at first, since proven evidence is stored newest first and so the fork came first.

**See also** [monitor-passes-over-unverified-note](monitor-passes-over-unverified-note.md), [damaged-monitor-forgets-ahead](damaged-monitor-forgets-ahead.md), [monitor-drops-ahead-checkpoint](monitor-drops-ahead-checkpoint.md).
