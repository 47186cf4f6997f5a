# A shard that loses every disk twice in one epoch can be voided once more

**Found by** a model, while it fixed [the same after one loss](returning-gateway-voids-sound-epoch.md). Only the simulation has shown it. **It is not fixed.**

**How it shows.** A shard loses all three disks, voids its token epoch, counts some quota, and loses them all again before the key has been rotated. An issuer is off from just before the second loss.
It returns after a power cut, before the new disks have said as many yeses as the lost ones. They pass for old, and void a sound epoch. No token is accepted twice.

**Cause.** A voiding lifts the marks by the floor that it sets. Both voidings set the same floor, so the third set of disks counts from where the second did.

**Why it is left.** The two sets of disks began from the same manifest and the same empty folders, so a spender's higher mark means either lost disks or old ones, and old ones must void.
Telling them apart needs a number that differs between the voidings and that all three replicas agree on, such as the log's size. A mark has no bits left for one, and a wider mark changes the journal, the ballot and `ledger-marks`.
Taking it from the spenders was tried for the first bug, and failed at seed 3. Replacing the machines with `topology replace` raises their generation, which lifts the marks too.

**Test.** `sim.TestKnownIssueAShardThatLosesItsDisksTwiceInAnEpochIsVoidedOnceMore` is expected to fail.

**Later.** A refilled disk's mark [now leaps](late-spender-recalls-refilled-replica.md), which mends this for disks that come back empty. It is left for those on which `ledger create` is run again, and the test plays that case.
