# A call that the app had begun came twice

**Found by** an independent test, by a model.

**How it showed.** Under `tool_choice: required`, a model finished a prefilled call and was not allowed to stop. The app got `log_dose` twice.

**Cause.** The node put a word joiner into the prefilled `<tool_call>`, as into any control token's spelling. Its reader had the app's text and saw a call. The grammar saw words, and still demanded one. Our own test's model had no token for the mark.

**Fix.** The marks of a call that the last message has begun stay marks. A mention before it, and every other control token, is still escaped.

**Test.** `model.TestABegunCallKeepsItsMarksAndNoOtherControlToken`, on real llama.cpp.
