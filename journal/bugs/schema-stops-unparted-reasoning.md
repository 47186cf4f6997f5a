# With `--reasoning-format none`, a schema kept the model from reasoning

**Found by** a review, by a model.

**How it showed.** The answer began at once, with no error. So did a required call that has no mark.

**Cause.** The grammar had room for reasoning only if the server parted it from the answer.

**Fix.** Where a grammar spells out the answer, and one mark ends the reasoning, the node parts the two itself. Free answers keep their reasoning in the text, as the release has asked.
A model whose reasoning ends in more than one mark, such as gpt-oss, still gets no room for it under that option.
With gpt-oss's marks on the tiny model, a question in JSON mode even ends in `model-failed`, whether or not the model means to reason. gpt-oss itself was not tried.

**Test.** `model.TestAModelWhoseReasoningStaysInTheTextReasonsUnderAGrammar`, on real llama.cpp.

**Since ended** by [a refusal](../unread-calls-are-refused.md), whose test took the place of those for the rest of this bug.
