# A log that had lost entries said that it was live

**Found by** an independent test of leads in the stored core, by a model. Scripts: `stale-log-brings-back-revoked-release`, `stale-log-passes-archive`.

**How it showed.** Two log disks were lost while three witnesses were down, so the leader could not reclaim. A revoked release answered 12 of 12 phones, and `log archive --once` exited 0 with 5 of 20 entries.

**Cause.** A replica was live and ready as soon as Raft gave it a leader. Mirrors therefore never asked the deputies. A mirror even took a smaller checkpoint than its own as confirmation, so the deputies stood down.

**Fix.** A replica is stale and unready until the witnesses have [confirmed](../fresh-checkpoints.md) its leader's checkpoint. No checkpoint confirms a mirror that held more when it asked.
The revoked release now answers 0 of 12, and the archive says that it has not caught up.

A sibling, found by reading: a gateway that had missed a rotation called a good token expired, on the word of a deputy that had missed it too. It now says `unavailable`.

**Tests.** `log.TestAReclaimingLogCallsNothingCurrent`, `TestARestoredLogCallsNothingCurrent`, `TestFourWitnessesOfSevenConfirmASoundLogAndThreeDoNot`, `mirror.TestASmallerCheckpointConfirmsNoView`, `gateway.TestADeputysWordDoesNotShowThatAKeyIsRetired`.

**Costs.** A sound log of which two replicas restart together, while there is no quorum of witnesses, may be stale and unready until they return.
