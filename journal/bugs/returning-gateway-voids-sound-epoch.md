# A gateway that had missed a shard's new start voided a sound epoch

**Found by** an independent test of the fleet under faults, by a model. Script: `returning-gateway-voids-sound-epoch`.

**How it showed.** A gateway was off while a shard lost all its disks, was created again and voided its epoch. Later the replicas restarted together, and the gateway returned. All three voided again, and 40 of 40 fresh tokens were lost.

**Cause.** The new disks' marks began at 1, under those of the lost disks that the gateway still had. They passed for old disks.

**Fix.** A voiding lifts each replica's mark to 2³² times the new floor, which is above every mark from before. The finder's script then had 40 of 40 accepted, with created folders and with empty ones.

**Tried and dropped.** Lifting a mark far past any that a spender shows and the replica dismisses. At seed 3 of the new test one replica was shown none, and another had not voided itself, so both stayed low and voided later.
The floor is known to all three, whatever the spenders remember.

**What is left.** A shard that loses its disks twice within one token epoch can still be [voided once more](shard-voided-once-more.md) by a gateway that was off in between. So can any after 64,512 token keys.

**Test.** `sim.TestSchedulesInWhichASpenderMissesAShardsNewStart`.

**See also** [bad-sector-in-digest-keys](bad-sector-in-digest-keys.md).
