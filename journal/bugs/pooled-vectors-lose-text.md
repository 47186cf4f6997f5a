# A decoder's vector lost most of its text when other texts were embedded beside it

**Found by** an independent test, by a model.

**How it showed.** With `--pooling mean` and four slots, a text got status 200 and the mean of its last tokens only, if the same request or another phone had a shorter text in the server. The vector also told the length of that other text. `cls` proved as wrong.

**Cause.** With a cache for each slot, llama.cpp cuts a batch into parts of equal length for each text, and pools only the last part. The node took `mean` and `cls` to be safe, since they reuse no prompt, and sent up to 32 texts at once.

**Fix.** A decoder with several slots gets one text at a time, unless its arguments say `--pooling last`. That covers a pooling that the model's file names, which the server does not tell. The node's own tests take their turn too, and a text that is given up keeps its turn until the server hangs up. `--kv-unified` would also do, but lets one question take the others' room. Comparing a batch with single texts at the start was rejected, since texts meet only by timing.

**Cost.** Such a server embeds no texts side by side. That includes hybrid models, and files that name pooling by the last token, which were right before. The latter get their speed back with `--pooling last`. Encoders lose nothing.

**Open: each text may wait for a chat.** The server embeds only between chats, and now has one text waiting where it had 32. Beside two chatting phones, a second independent test, by a model, saw 32 texts take 15 chats instead of 2. Beside long chats they ended only when those stopped. The vectors are right, but each text renews `stall`, and the request holds one of the node's slots meanwhile. Keeping chats out during a piece, as `cacheGuard` does, would shorten the wait. It would also make these requests `busy` under steady chats, and was too large a change to test well. See `model.TestKnownIssueTextsThatAreKeptApartEachWaitForAChat`.

**Tests.** `model.TestLlamaGivesATextOneVectorWhateverIsEmbeddedBesideIt` and `TestADecoderThatMayPoolAWholeTextGetsOneAtATime`.
