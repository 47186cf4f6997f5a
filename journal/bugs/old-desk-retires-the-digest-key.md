# `retire` on an old desk unlisted the digest key in use

**Found by** an independent test of the operator's tools, by a model. Script: `old-desk-retires-the-digest-key`.

**How it showed.** A desk was restored from before a rotation of the digest key. `provision retire --key digest` passed at once, and wrote configs with only the old key. That was then deleted by the manual, and a replica could not start.

**Cause.** [All three steps](old-desk-rotates-a-key.md) were exempt from the check of the digest key, though only `rotate` and `activate` mend a folder that lacks it.

**Fix.** `retire` is no longer exempt. `rotate` had the same hole: on a backup from inside an earlier rotation it returned before it had asked the fleet. It now always asks.

**Tests.** `provision.TestAnOldBackupHandsOutNoRetiredKey`, `provision.TestADigestKeyIsNotDestroyedWhileTheFleetUsesIt`.
