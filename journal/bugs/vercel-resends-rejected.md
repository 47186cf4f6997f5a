# An SDK sent a question that had crashed a server to two more

**Found by** an independent test of the connectors, by a model. Script: `vercel-resends-rejected`.

**How it showed.** Vercel's SDK took a `rejected` in mid-stream for a status of 500, and crashed three model servers with one call.

**Cause.** Once a stream has begun, only the error's `type` tells an SDK not to retry.

**Fix.** Verdicts have the type `invalid_request_error`. [The tie](retried-verdict-wins-draw.md) alone would not have spared the other nodes, since a retry pays to leave a seat that has crashed.

**Test.** `openai.TestAVerdictHasATypeThatSDKsDoNotRetry`.

**Cost.** Programs that compare the error's `type` with `blindlot_error` must use its `code`.
