# Two copies of an upload shared the link to their end

**Found by** a model's trace of the questions that the fix of [early-photo-fails-question](early-photo-fails-question.md) left.

**How it showed.** 3 of 5 questions still failed on a real 1 Mbit/s link.

**Cause.** It needs no preparation. The relay's first heartbeat
came late, the part was hedged, and both copies then shared the link to their end.

**Fix.** Of two copies that are both alive, only the one that is further on goes on.

**Test.** `TestAnUploadThatWasDoubtedInErrorDoesNotShareItsLink`.
