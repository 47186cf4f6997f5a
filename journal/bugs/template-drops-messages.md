# The model never saw a second system message

**Found by** an independent test of the clients and nodes, by a model. Script: `template-drops-later-system-message`.

**How it showed.** With a template that treats roles as gpt-oss's does, "this patient is allergic to penicillin" in a second system message did not reach the prompt, and the chat was answered with status 200. Nor did the second of two calls.

**Cause.** At its start the node probed the template for tools, one call, a name and the effort. What a template shows depends on the whole order of roles, so no fixed list of probes can be complete.

**Fix.** For each chat the server renders an outline, with a random mark for every text, photo, recording and call. If one is missing, or the template refuses, the node joins the opening system messages, gives each call its own message with its result after it, and parts words from calls, until all show. Otherwise it rejects the chat and names the message. A system message in mid-chat is not moved, since its place is part of its meaning. Names are probed for users and assistants apart.

**Cost.** One more request on the server's socket for every chat but a lone question, and up to four. Earlier reasoning is not checked: templates drop it on purpose. Other servers' templates were [checked later](other-servers-go-unchecked.md).

**Test.** `model.TestLlamaReadsEveryTextAsTextOrRefusesTheChat`, `model.TestEachResultFollowsItsOwnCall`.
