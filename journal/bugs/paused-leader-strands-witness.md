# A leader that was paused through a restore stranded a witness

**Found by** a model, while it fixed [a restore beside cut-off replicas](restore-beside-cut-off-replicas.md). **It is fixed but for requests that are already on their way.**

**How it showed.** A leader of five commits an entry that it cannot get to any witness, and is paused. The log is restored and grows, while one witness is out of reach. The old leader wakes, and that witness cosigns its entry. It is then on a dead branch for good.

**Cause.** A leader repeats its request to each witness every half second, and Raft takes up to two seconds after a pause to notice that it has no majority.

**Fix.** Before each request, the leader checks that its watchdog has run in the last 3 s, by the monotonic and by the wall clock. If not, it sends nothing, and its leadership ends. The next one needs a commit, and a survey of the witnesses.

**Tried and dropped.** The restore logged an entry of its own, and had every witness cosign it. That needs no clock. But a restore then moves the witnesses off any log that still exists:
in `log.TestARestoreThatTheLogHasOutrunErasesNothing`, a restore that the operator throws away stopped the sound replicas for good. A mistaken restore is far likelier than this pause.

**Test.** `log.TestALeaderThatWasPausedOffersNoEntryBeforeItsPeersAgree`. It backdates the watchdog's last run, since a test cannot pause a part of its own process.

**Costs, and what is left.** A wall clock that is stepped 3 s ahead restarts the controller in the same leader. A request that has passed the check, or a pause that stops both clocks, [can still do the harm](../lost-data-that-stays.md).
