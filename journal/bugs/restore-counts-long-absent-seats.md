# After a restore, seats that had long been out chose the fleet's release

**Found by** an independent test of the log and the controller, by a model. Script: `restore-counts-long-absent-seats`.

**How it showed.** Seven seats of 20 were held out on A. The rest went to B, and six of them to C. After `log restore` the fleet's release was A, and a later rollback put all 20 seats there.

**Cause.** A restore counted each seat of the roster for the release on which it was last listed, however long ago. That was meant for a revocation, which may take every seat out.

**Fix.** Seats that are out count only if they are at least half of the roster. The floor lets nothing but a withdrawal bring that about.

**Test.** `plan.TestSeatsThatHaveLongBeenOutDoNotOutvoteTheListed`.
