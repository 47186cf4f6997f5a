# An SDK's retry of a node's verdict won a draw

**Found by** an independent test of the connectors, by a model. Script: `langchain-retries-win-draws`.

**How it showed.** LangChain retried `empty-answer` six times, and one call ran on 5 of 8 nodes.

**Cause.** A node's sealed verdict ended the tie, so that a bad seat could not keep its victim by rejecting. But to the app a verdict is an error, and errors are retried.

**Fix.** After a verdict the very same messages keep their seat for ten minutes, which no retry extends. Another system message is a new question at once, so a seat that rejects reads nothing new.

**Tests.** `TestANodesSealedVerdictIsFinal`, which asserted the old rule and was rewritten; `draw.TestAVerdictTiesOnlyTheSameRequest`.

**Costs.** A verdict neither counts toward the steering alarm nor ends it.

**See also** [vercel-resends-rejected](vercel-resends-rejected.md).
