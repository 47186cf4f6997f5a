# One ballot made spenders forget a replacement

**Found by** an independent test, by a model. Script: `spenders-forget-a-replacement`.

**How it showed.** A replaced replica still ran, and its address led to it again. Its two peers then started on snapshots. 100 of 100 tokens were accepted twice.

**Cause.** A spender overwrote its sighting with each ballot, also with one of a lower generation. The simulation's spenders had a rule of their own, which never did.

**Fix.** A spender counts no ballot of an earlier machine or a twin. Replicas store the machines that spenders show, and so never refill from a replaced one. The simulation now uses the spender's real rule, and damages two disks beside a replaced machine once spenders have seen its successor vote.

**Tests.** `core.TestASpenderCountsNoBallotOfAnEarlierMachineOrATwin`, and `sim.TestSchedulesWithTwoOldDisksBesideAReplacedMachine` from seed 10.
