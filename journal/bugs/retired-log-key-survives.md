# A retired key survived in a temporary file

**Found by** an independent test of the operator's tools, by a model. Script: `retired-log-key-survives`.

**How it showed.** `provision rotate` was killed as it stored the previous log key, and run again. After `retire` the old key was still among the secrets, and so in every later backup.

**Cause.** Nothing removed the temporary file of a write that was cut short.

**Fix.** Each step that succeeds first sweeps its party's secrets.

**Test.** `provision.TestAKilledRunLeavesNoCopyOfAKey`.
