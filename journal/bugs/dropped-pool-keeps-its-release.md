# A dropped pool's seats brought its release into the first pool

**Found by** an independent test, by a model.

**How it showed.** A release was approved for two pools and rolled out in one. That pool was dropped, and its seats were added to the other, where they went on serving it.

**Cause.** A listed seat that changed pools was owed its new pool's release only if that pool had ever had a rollout.

**Fix.** It is always owed, and a restore keeps the debt.

**Test.** `plan.TestSeatsGetTheReleaseOfANewPoolThatHasHadNoRollout`.
