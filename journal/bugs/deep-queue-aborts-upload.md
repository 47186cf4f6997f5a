# Hedges put out the upload that a relay was taking

**Found by** an independent test of slow links, by a model. Script: `deep-queue-aborts-upload`.

**How it showed.** Eight phones each sent 600 KB at 250 kbit/s, four of them beside another upload that kept the queue full. With a queue of 3 s all were answered.
With 5 s, two or three of those four ran out their 200 s, both before and after [the fix for answers](deep-queue-loses-answer.md).

**Cause.** With six requests open the phone dropped the one that had been silent longest, and that was often the upload, since each new resume counted as just heard.

**Fix.** It now passes over the upload that has given the most signs. That left [more](photo-behind-a-5-s-queue.md).

**Test.** `question.TestHedgesDoNotPutOutAnUploadThatItsRelayIsTaking`.
