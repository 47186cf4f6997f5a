# One phone could confirm a guess at another's question through embeddings

**Found by** an independent test of the node and its connectors, by a model. Script: `embeddings-share-cache`.

**How it showed.** On a decoder that pools by its last token, a right guess was embedded in 34 ms and a wrong one in 617 ms. The numbers differ too, in the third digit, so hiding the time would not do.

**Cause.** llama.cpp goes on from a slot's last prompt for such embeddings. `cache_prompt` is not read there, erasing a slot needs `--slot-save-path`, and a request for embeddings cannot name its slot.

**Fix.** Embeddings take the server alone, a piece at a time, after a one-token completion has overwritten each slot. A piece is never cancelled, since the server would go on with it after the next overwrite. Timing at the start was rejected as a test, since it fails open on a busy machine: the guard is on for every llama.cpp that embeds and can complete, unless its arguments choose mean or CLS pooling. vLLM gets a `cache_salt`.

**Cost.** On such a server one request for embeddings runs at a time, after one tiny completion for each slot. It waits for a moment with no chat, and is `busy` if none comes within `stall`. A chat waits for one piece at most.

**Test.** `model.TestLlamaReusesNoPromptForEmbeddings`, which compares the numbers and needs no clock.

**See also** [embedding-holds-up-chats](embedding-holds-up-chats.md).
