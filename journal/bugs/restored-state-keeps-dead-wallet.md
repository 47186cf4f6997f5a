# A restored state file failed a question

**Found by** an independent test, by a model.

**How it showed.** With only the file `state` put back from a backup, the next question failed with a spent token, on 8 of 8 devices.

**Cause.** The counts of batches were compared only if the stamps matched, and every batch changes the stamp.

**Fix.** They are always compared.

**Test.** `scenario.TestARestoredStateFileFailsNoQuestion`.
