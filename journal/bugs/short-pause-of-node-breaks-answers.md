# A node that paused for 5.5 s lost its readers

**Found by** an independent test of the whole system under faults, by a model. Script: `short-pause-of-node-breaks-answers`.

**How it showed.** 21 of 50 streams on a paused machine ended in `interrupted`, though their nodes went on.

**Cause.** Once the manifest had the seat out, the phone waited only 3 to 6 s.

**Fix.** It waits 6.5 to 8 s. A `not-held` also counted as a strike without its time, so that a following `seat-unavailable` ended the answer at once. Both use one function.

**Tests.** `TestAnAnswerOutlivesAPauseOfItsNode`, and `question/testdata/dead.txt`, whose story ended at the old time.

**Cost.** A user whose node has died hears so about 3 s later.
