# Two seconds offline ended the answer to a photo

**Found by** an independent test of the phone's side, by a model. Script: `photo-answer-dies-in-short-outage`.

**How it showed.** 4 of 10 answers broke, if the outage came before the gateway had acknowledged the upload.

**Cause.** The answer's content did not count as proof that the node had the part. Each resume uploaded it again, and the fourth failure gave the answer up.

**Fix.** Content marks the part as stored, and ends its upload. The phone's own loss of signal no longer counts against a part that has been paid for.

**Tests.** `TestAPhotosAnswerOutlivesAShortOutage`.

**Cost.** None.
