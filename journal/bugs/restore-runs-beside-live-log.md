# A restore took a refused handshake for a log that was down

**Found by** an independent test of the operator's tools, by a model. Script: `restore-runs-beside-live-log`.

**How it showed.** Once the folders' certificates had expired, `log restore` exited 0 beside a live leader.

**Cause.** The renewal was in the emptied data folder, and any error of the call counted as a replica that was down.

**Fix.** A replica is down only if it cannot be dialled, stays silent, or says that it has no leader. A restore also refuses under an expired certificate, and says how to renew.

**Test.** `log.TestARefusedHandshakeIsNotTakenForALogThatIsDown`.
