# A NUL cut a question short

**Found by** an independent test that replayed public reports about model servers, by a model. Script: `nul-cuts-question`.

**How it showed.** With a projector loaded, llama.cpp read 59 of 194 tokens of a chat that held U+0000, and answered as if that were all.

**Cause.** llama.cpp hands the prompt on as a C string. Only `Ask` checked for a NUL.

**Fix.** A model's node rejects a NUL in anything that becomes the prompt: messages, reasoning, earlier calls' arguments (which the server decodes once more), tools and schemas. Replacing it was the other choice, but that changes a question without a word.

**Test.** `model.TestANULAnywhereInThePromptIsRefused`.
