# Seats that failed a hotfix stayed on it

**Found by** an independent test of the log and the controller, by a model. Script: `failed-seats-not-sent-back`.

**How it showed.** After `revoke B --then C`, three seats exited in a loop on C, and were said to have gone back. The rest of the fleet ran A.

**Cause.** A seat could go back only to its own old release, which was revoked.

**Fix.** It goes to the fleet's release then. If that is withdrawn too, the command says that the seat has no release to go back to.

**Test.** `plan.TestSeatsThatFailAHotfixGoToTheFleetsRelease`.
