# A chat with tools and `logprobs` keeps its slot while another answer streams

**Found by** a model, while it tested the fix of [gone-phone-keeps-slot](gone-phone-keeps-slot.md).

**How it showed.** With two slots a short chat waited 39 s without `--embeddings`, and 50 s with it.

**Cause.** While another answer streams, llama.cpp does not notice any hang-up on one that is not streamed. Only a chat with both tools and `logprobs` is not streamed.

**Failed attempt.** llama.cpp does stream such a chat if it is asked for `n_probs` in place of `logprobs`. But 20 of 1,280 tokens then came with no probability, and nothing said so, against none without tools. A wrong answer is worse than the wait, so that was not kept.

**A second attempt** looked for an option that makes such a stream whole. In 20 answers of 64 tokens, 56 of 1,280 probabilities were missing, and as many with each of
`timings_per_token`, `verbose`, `return_tokens`, `parse_tool_calls`, `reasoning_format` and an empty `chat_parser`. None was missing with `tool_choice` none, which is no use to a chat that may call.
The server has no path that cancels a request. Streaming first, and asking again if a probability is missing, was weighed: it would double the work of many answers to spare that of a few abandoned ones, and the second run could be abandoned too.
The slot is held for at most the rest of one answer, which a phone that stayed would have taken as well.

**A third attempt** streamed from `/completion`, which gives every probability, and had the server parse the text afterwards. That parsing [failed for three of five templates](server-read-calls-alter-answers.md).
Templates with bare JSON, such as Llama 3's, [no longer have the fault](braces-fail-beside-bare-calls.md), since the node now reads their calls.

**Test.** `model.TestKnownIssueAChatThatIsNotStreamedOutlastsItsPhone` is expected to fail, on a stand-in.

**Since ended** by [a refusal](../unread-calls-are-refused.md), whose test took the place of those for the rest of this bug.
