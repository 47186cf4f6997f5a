# A ledger replica that crashed in a joint start forgot that start

**Found by** a model, which read what else a replica keeps only in memory after [a fault of the same kind](crash-forgets-an-old-peer.md). The simulation then confirmed it. It was not played on real processes.

**How it showed.** Two disks of three went back and started together. b copied a and voted, but a crashed before it voted, and its next start was alone.
The spender that knew reached a, which took no notice, and had counted new ballots of a when it reached b. Nothing was voided, and tokens were accepted again.

**Cause.** A replica stored that it had started together with a peer only once it voted.

**Fix.** It stores that at once, before it answers the peer, as the highest run number. The next run that votes puts its own number there. The journal's format is the same.
A run judges spenders by what was stored before its own start, as it did. The next run does not inherit the wait for spenders.

**Cost.** At most one more commit in a joint start. By reading, a joint start that was cut short now counts as one that ended, also for [the needless void](restart-hides-two-old-disks.md) of two disks that went back in turn.
So does a snapshot taken during one.

**Test.** `sim.TestSchedulesWithAnOldDiskThatCrashesBeforeItEndsAJointStart` accepted a token twice at every seed. The simulation has one more weakened rule.
