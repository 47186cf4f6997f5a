# After a blank last message, reasoning passed for the answer, or the answer for reasoning

**Found by** an independent test, by a model.

**How it showed.** After an empty message from the assistant, the app got the reasoning as its text. After one with reasoning and a line break, it got `empty-answer`.

**Cause.** llama.cpp does not begin the model's turn after an empty message. And it closes the reasoning before any other content, where the node passed over white space.

**Fix.** The node drops an empty last message, and judges the others as the server does.
At first only one empty message was dropped, and a second brought the fault back. A message with only an empty text part stayed too, and closed the model's reasoning in silence.
The dropping then let a stopped answer before the empty one pass for the start of the next: [the chat is now rejected](placeholder-finishes-earlier-answer.md).

**Test.** `model.TestABlankLastMessageMixesNoReasoningWithTheAnswer`, on real llama.cpp.
