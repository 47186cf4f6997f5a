# An SDK's retry of a node's verdict won a draw, or crashed another node

**Found by** an independent test of the connectors, by a model.

**How it showed.** LangChain retried `empty-answer` six times, and one call ran on 5 of 8 nodes. Vercel's SDK took a `rejected` in mid-stream for a status of 500, and crashed three model servers with one call.

**Cause.** A node's sealed verdict ended the tie, so that a bad seat could not keep its victim by rejecting. But to the app a verdict is an error, and errors are retried.
Once a stream has begun, only the error's `type` tells an SDK not to.

**Fix.** After a verdict the very same messages keep their seat for ten minutes, which no retry extends. Another system message is a new question at once, so a seat that rejects reads nothing new.
Verdicts have the type `invalid_request_error`. The tie alone would not have spared the other nodes, since a retry pays to leave a seat that has crashed.

**Tests.** `TestANodesSealedVerdictIsFinal`, which asserted the old rule and was rewritten; `draw.TestAVerdictTiesOnlyTheSameRequest`; `openai.TestAVerdictHasATypeThatSDKsDoNotRetry`.

**Costs.** A verdict neither counts toward the steering alarm nor ends it. Programs that compare the error's `type` with `blindlot_error` must use its `code`.
