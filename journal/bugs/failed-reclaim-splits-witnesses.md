# A reclaim that failed once was followed by a fork

**Found by** an independent test of the fixes to the log, by a model. A regression from [the survey](stale-tail-defeats-reclaim.md), found before any release had it. Script: `failed-reclaim-splits-witnesses`.

**How it showed.** Two witnesses held a lost entry, and three others had slow or full disks for 25 s. The witnesses ended split four to three, and the log stopped for good.

**Cause.** The leader offered the reclaimed tree to all, got no quorum, and went on with its own tree by the answers that it had from before. Witnesses that had answered 503 were bound by the offer all the same.

**Fix.** Once it has offered a tree, a leader offers it until a quorum cosigns or the term ends. The offer also sends the entries first, so a witness that it binds can show them to the next leader.

**Test.** `log.TestAReclaimThatFailsIsTriedAgain`.

**See also** [failed-reclaim-stalls-leader](failed-reclaim-stalls-leader.md).
