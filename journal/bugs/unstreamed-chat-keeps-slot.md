# A chat with tools and `logprobs` keeps its slot while another answer streams

**Found by** a model, while it tested the fix of [gone-phone-keeps-slot](gone-phone-keeps-slot.md).

**How it showed.** With two slots a short chat waited 39 s without `--embeddings`, and 50 s with it.

**Cause.** While another answer streams, llama.cpp does not notice any hang-up on one that is not streamed. Only a chat with both tools and `logprobs` is not streamed.

**Failed attempt.** llama.cpp does stream such a chat if it is asked for `n_probs` in place of `logprobs`. But 20 of 1,280 tokens then came with no probability, and nothing said so, against none without tools. A wrong answer is worse than the wait, so that was not kept.

**Test.** `model.TestKnownIssueAChatThatIsNotStreamedOutlastsItsPhone` is expected to fail, on a stand-in.
