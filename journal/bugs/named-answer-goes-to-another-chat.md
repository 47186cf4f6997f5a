# A named answer went to another caller

**Found by** an independent test of the clients, by a model. Script: `named-answer-goes-to-another-chat`.

**How it showed.** Two people of one sender had different chat names and cache keys, the same opening, and answers named by their number. The second got the first one's inference, and interrupted its reader.

**Cause.** An answer's key had the sender, and not the digest that parts caches.

**Fix.** One digest of the caller serves both, for every kind of request. An answer that v0.7 stored has another key, so it is asked again, and its entry expires.

**Test.** `scenario.TestANamedAnswerBelongsToItsChatAndItsCaller`.

**Cost.** An app whose JWT or cache key changes between a kill and the next call pays a token for a new answer. The client cannot verify a JWT, so it cannot tell a renewal from a forgery.
