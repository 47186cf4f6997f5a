# A phone that has gone keeps its slot

**Found by** an independent test of the fixes to nodes, by a model. Script: `gone-phone-keeps-slot`.

**How it showed.** With `--embeddings`, after a chat with tools and `logprobs` was abandoned, another waited 28.8 s in place of 0.3.

**Cause.** The cache guard gives a chat up only after its first event, which for such a chat is its last.

**Fix.** When the phone goes, the node closes its connection for writing only. llama.cpp takes that for a hang-up, drops the chat and hangs up in turn, which tells the node that the chat can take no slot any more. The other chat now waits 0.3 s.
Freeing only the node's slot was not chosen: the server's would have stayed at work, and the next chat waited there.

**Test.** `model.TestAChatThatIsGivenUpEndsAsSoonAsTheServerLetsItGo`.

**See also** [unstreamed-chat-keeps-slot](unstreamed-chat-keeps-slot.md).
