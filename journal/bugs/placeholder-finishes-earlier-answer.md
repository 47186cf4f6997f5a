# A stopped answer before an empty one was taken for the start of the next

**Found by** an independent test, by a model.

**How it showed.** A chat ended with the stopped answer `{"mg": 2`, and then an empty message for the new one. The app got only the rest of the old answer, as finished, and that did not meet its schema. `dd575e06` rejected the chat.

**Cause.** The node [drops empty last messages](blank-last-message-mixes-reasoning.md), which left the earlier answer last.

**Fix.** It rejects such a chat, since it cannot tell whether the app wants the rest or a new answer.

**Test.** `model.TestAnEarlierAnswerIsNeverTakenForTheStartOfTheNext`, on real llama.cpp.
