# With one of three log replicas dead, a restart of a second stops the log

**Found by** the project's own design, which admitted it. A model's script shows it on real processes. **It is open, since no fix is safe.** Scripts: `known-J5-log-restart-with-one-down`, `known-j5-restart-with-one-down`.

Call the dead replica A, the restarting one B, and the survivor C.

**After a crash.** B and C hold the same bytes, and get the same messages, in these two histories:

1. A dies. B crashes, and starts on its own disk.
2. C is cut off. A and B commit an entry, and A signs it. B starts on a disk from before that entry, and now it is A that is cut off.

The second has one old disk, which the log must bear. If B and C go on in the first, they go on in the second, and the log signs two branches. Three witnesses may take one and four the other, and then no checkpoint ever has a quorum again.
Asking the witnesses first does not help, since A may reach them just afterwards. The simulation's flaw "it learns from one peer only" is this rule, and forks in 4 schedules of 32.

**After a planned stop,** B could leave its term and last entry in C's memory, and with nobody else. A later run of B could then start by C's word alone, since any run between would have needed C. But C can be replaced:

1. A dies. B stops, leaves its word with C, and starts again.
2. B stops and leaves its word with C. C is cut off, and replaced by C′. B starts beside A and C′, and they commit entries. B then starts on a copy of its disk from the stop, and reaches only the old C.

B and C again see the same. The manual promises that a replaced machine may still be running, so this fix would trade that promise for this one. Forbidding the replacement would leave the log stopped for good whenever C dies after a planned stop.

A lease would tell the histories apart, but only by trusting that no machine pauses. A counter that cannot be rolled back would too, and the machines have none.

**What works.** Five replicas bear one down and another restarting. Questions flow meanwhile for as long as the manifest lasts.

**Test.** `TestKnownIssueARestartBesideADeadReplicaStopsTheLog` in `controller/scenario` is expected to fail. `log.TestAnOldDiskAndALaggardElectNobody` plays the second history.
