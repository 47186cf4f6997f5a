# A repeated `revoke --then` failed

**Found by** an independent test, by a model. Script: `repeated-revoke-fails-in-pools`.

**How it showed.** With two pools on one release, the repeat exited 1 and asked for `--pool`, which that command lacks.

**Cause.** No pool ran the revoked release any more, so the controller tried to choose one by the next release, which both may run.

**Fix.** If no seat runs the revoked release and several pools may run the next, there is nothing to move.

**Tests.** `controller.TestRevokingAgainMovesNoPool`.
