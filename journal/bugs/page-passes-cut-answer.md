# The chat page showed a cut answer as finished

**Found by** an independent test, by a model.

**How it showed.** A model meant "You may take 8 tablets in a day, but never over 2 at once", and met its limit of tokens. The page showed "You may take 8 tablets" as verified.

**Cause.** The page never read `finish_reason`.

**Fix.** It reports `truncated`, and keeps none of the answer, as for any other cut.

**Test.** `TestNPMChatPage`, with the question `limit`.
