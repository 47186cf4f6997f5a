# A withheld answer was passed on only after its model had failed

**Found by** an independent test, by a model.

**How it showed.** An answer in the lent last slot failed after five words. Its phone, which had had nothing, got those words and then `interrupted`, in 6 of 6 tries.

**Cause.** The node released the held output whatever the error.

**Fix.** It releases the output only once the answer has ended and passed its checks. After a server's failure the phone moves to another seat, and an answer that breaks its schema gets the error's full text.

**Test.** `model.TestAWithheldAnswerIsNotPassedOnOnceItHasFailed`.
