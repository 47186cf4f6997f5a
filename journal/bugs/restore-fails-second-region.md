# After a restore, questions for two regions at once fail one

**Found by** an independent test, by a model.

**How it showed.** A device's folder was put back from a backup, and two questions came together for models in two regions. One failed with a spent token, on each of 24 devices. In turn, both were answered.

**Cause.** By reading: the second region's question waits for a scheduled refill, but none is scheduled, since it took its first token before the other's purchase cast doubt on the wallet.

**Fix.** None has been tried.

**Test.** None yet.
