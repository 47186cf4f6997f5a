# A named speaker was merged with unnamed ones

**Found by** an independent test of the node and its connectors, by a model. Script: `named-speaker-merged`.

**How it showed.** The patient's messages had no name and the doctor's had one. The model saw one speaker.

**Cause.** A role with one name was taken to have one speaker. Trying the fix on llama.cpp showed a second cause: most chat templates leave names out altogether.

**Fix.** No name counts as a speaker. At its start the node has llama.cpp render two chats that differ in a name, and if the prompts are equal it writes each speaker before the message's text.

**Test.** `chat.TestOnlyWhatShapesTheAnswerIsKept`, `model.TestLlamaReadsAllOfAChatOrRefusesIt`.
