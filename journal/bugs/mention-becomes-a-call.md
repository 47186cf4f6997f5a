# A model that only mentioned its mark for calls was forced to call a tool

**Found by** an independent test, by a model.

**How it showed.** A trained model was asked to repeat "The tag <tool_call> is not needed here." The app got "The tag" and a finished call of `cancel_prescription`. `dd575e06` gave the sentence.

**Cause.** The node's own grammar, and its reader of calls, took the bare mark for the start of a call, and allowed nothing else after it.

**Fix.** The mark counts only if the next part of the template's form follows, up to where the tool's name begins. A first fix asked only for the brace, and `<tool_call>{...}` still became a call. Anything else leaves it in the words. Where the request demands a call, the bare mark still begins one. At first the reader then repeated a mention that the app had prefilled, which a second independent test found.

**Tests.** `TestAMarkBindsAModelOnlyWithALead`, `TestCallsAreReadAlikeInPiecesOfAnySize`, and `TestTheNodeReadsCallsInEachTemplatesForm` on real llama.cpp.
