# Chats that were far too long wedged the node, and swelled vLLM

**Found by** an independent test, by a model.

**How it showed.** Two last messages that repeated `<tool_call>` for 8 MB held both of a node's slots after their cancel. Four questions of 8 MB grew vLLM by 5,505 MiB, and another user waited 24.7 s.

**Cause.** Only the server knew the context. Before it refused, the node's reader of calls took time by the square of a start, and vLLM's `/tokenize` got the whole chat.

**Fix.** The node first counts characters, and rejects over 16 for each token of the context. A start beside tools may hold 128 KiB. The rendering that shows whether reasoning may follow leaves earlier reasoning out.
That count first left out the tools. A second test grew vLLM by 5,630 MiB through their descriptions, so they count too, as do names and IDs.

**Tests.** `model.TestAChatThatIsFarTooLongNeverReachesTheServer` and `TestALongStartBesideToolsIsRejectedUnread`.

**Cost.** With a context of 128k tokens, vLLM may still tokenize 2 million characters for nothing.
