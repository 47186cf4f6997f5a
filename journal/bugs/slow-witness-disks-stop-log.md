# Three slow disks kept every restarted witness out

**Found by** an independent test of the log under faults, by a model. A regression from the [fence against twins](twin-witness.md). Script: `slow-witness-disks-stop-log`.

**How it showed.** Three witnesses took 1.2 s for a sync. Three sound ones were restarted and never came back, so the log stopped.

**Cause.** Each try of a claim chose a new incarnation, so it needed a new write at each peer within one call of 2 s.

**Fix.** A claim keeps its incarnation until a higher one is heard of. The second try finds it written.

**Test.** `witness.TestAWitnessStartsBesideThreeSlowDisks`.
