# A token that runs past a call's mark crashes llama.cpp

**Found by** an independent test, by a model.

**How it showed.** Where only the server reads calls, a token of four line breaks after `<tool_call>` crashed it. A request's `logit_bias` chose that token.

**Cause.** If a call is optional, the server's grammar binds nothing until its trigger has ended. It is then given the rest of the token that ended it.
If it forbids that rest, the server aborts with "Unexpected empty grammar stack after accepting piece". A trigger that is one token of the model has no such rest.

**Fix, in part.** The node rejects `logit_bias` beside such optional calls. A negative bias counts too, since it can ban the sound tokens.
A model can still write such a token by itself, or be talked into it. That ends the questions on that server, as any crash does.

**Cost.** An app can no longer bias those answers.

**Attempts at the rest.**

| Attempt | Outcome |
|---|---|
| Look for a second way in, through a given start of the answer that ends in or after the mark | Twelve cases on the real server. None crashed it |
| Give the server another grammar or trigger | It takes no grammar beside tools that may be called. With `tool_choice` of none it takes one, but reads no calls |
| Ban each token that can end the trigger and go on | Weighed only. For a trigger that ends in a line break, that bans the blank line from every answer |

**Tests.** `model.TestNoBiasCanPushATokenPastTheMarkOfACallThatLlamaBinds`, on real llama.cpp. The tests' model now gets its biases behind the node.
`model.TestKnownIssueAModelsOwnTokenPastAMarkCrashesLlama` and `e2e/known/testdata/token-past-trigger` show the rest. The script's model now writes the token with no bias.

**Since ended** by [a refusal](../unread-calls-are-refused.md), whose test took the place of those for the rest of this bug.
