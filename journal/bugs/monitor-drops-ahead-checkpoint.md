# The monitor called a forked checkpoint `ahead`, and threw it away

**Found by** an independent test of the log and the monitor, by a model. Script: `monitor-drops-ahead-checkpoint`.

**How it showed.** A monitor that reached no relay answered `ahead` to 32 true checkpoints and a forked one,
and later said "clean".

**Cause.** Only 32 checkpoints were kept ahead, since "one is enough for an alert", but true ones clear.

**Fix.** `ahead` is said only of a checkpoint that is kept. The bound is 1,024, and beyond it the monitor refuses with `overloaded`.
Refusing at 32 would have been true as well, but a monitor that is cut off during one rollout would reach that.

**Test.** `monitor.TestACheckpointIsCalledAheadOnlyIfItIsKept`.

**Cost.** `monitor.json` can be about a megabyte larger while the monitor is behind.
