# Two tool calls were merged into one

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `merged-tool-calls`.

**How it showed.** A server gave two calls their own IDs and the same index, or none. The app got one finished call with both argument objects joined.

**Cause.** Pieces were joined by index alone, and a missing index became 0.

**Fix.** `chat.Gathered` tells calls apart by index, ID, name, and a new object after a whole one. It numbers them afresh, and streams carry its numbers, with each ID and name once. A piece that it places wrongly leaves arguments that are not JSON, and the answer then fails.

**Test.** `model.TestCallsAreWholeAndApartOrTheAnswerIsNotFinished`.
