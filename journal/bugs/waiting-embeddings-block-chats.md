# Embeddings that waited took every slot

**Found by** an independent test of the clients and nodes, by a model. Scripts: `waiting-embeddings-block-chats`, `waiting-embeddings-block-chats-adapted`.

**How it showed.** Beside one long answer and three small requests for embeddings, a chat of two tokens took 33 s, with three of the server's four slots idle. The fix of [the shared cache](embeddings-share-cache.md) had brought this in.

**Cause.** Embeddings waited for a gap between chats while they held a slot of the node, so a chat never reached the guard that would have put it first.

**Fix.** Embeddings that the guard orders give up their slot. As many may wait as could before, and further ones are `busy`.

**Cost.** Gateways see no load from them, so that refusal costs a token.

**Test.** `node.TestQuestionsThatStepAsideLeaveTheSlotsFreeAndAreBounded`.
