# With vLLM, a repeated message could hide a lost one

**Found by** reasoning about [the check by counts](other-servers-go-unchecked.md), and then shown on a stand-in. No real template is known to do it.

**How it showed.** A template that showed the last message twice, and a second system message never, passed the check.

**Cause.** The node compared only the sum of all marks' tokens, in which the two cancel.

**Fix.** When it starts, the node counts each message of a few chats by itself. If the template repeats any but the first, the node counts every mark of each chat by itself too.

**Cost.** With such a template, a chat takes one request for each message, and one of over 256 is `rejected`. A template that repeats a message only in chats unlike those few still passes.

**Test.** `model.TestVLLMsPromptShowsJustWhichMessagesATemplateLeavesOut`. The node now reads the prompt itself, and no longer counts its tokens.
