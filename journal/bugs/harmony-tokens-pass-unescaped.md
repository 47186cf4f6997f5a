# With gpt-oss's tokens, a user's text could forge a system turn

**Found by** an independent test of the clients and connectors, by a model. Script: `harmony-tokens-pass-unescaped`.

**How it showed.** On the tiny model with those tokens added, five of seven passed as themselves, among them `<|start|>` and `<|message|>`.

**Cause.** The [earlier fix](control-tokens-in-text.md) took for a control token only one that llama.cpp reads when it is asked to look for them. It always reads a "user-defined" token, and makes those five such.

**Fix.** The server does not say which tokens are of that kind. So the node escapes every spelling like `<|end|>`, and each token in brackets that the chat template's text holds. Escaping every token in brackets was not chosen, since some vocabularies have HTML's tags. `<think>` and `</think>` stay, for apps send earlier thoughts back within them.

**Test.** `model.TestAMarkThatLlamaAlwaysReadsAsATokenStaysText`.

**See also** [other-servers-read-control-tokens](other-servers-read-control-tokens.md).
