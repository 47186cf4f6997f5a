# A chat that was given up left the cache's guard too early

**Found by** the project's own list of leads, from reading the code. It was shown on a stand-in, not on llama.cpp.

**How it showed.** Embeddings ran while the server was still reading a chat whose phone had gone. That chat could take a slot after it was overwritten, and the embeddings go on from its prompt.

**Cause.** The guard took the closing of the connection for the end of the server's work.

**Fix.** On a guarded server a chat is given up only after its first event. It has its slot by then, and overwriting waits for a slot that is at work.

**Cost.** Such a chat holds its slot until that event. One that is not streamed held it for its whole answer, until [a later fix](gone-phone-keeps-slot.md).

**Test.** `model.TestAChatThatIsGivenUpKeepsEmbeddingsOutUntilItHasItsSlot`.
