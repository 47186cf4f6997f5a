# Reasoning was served as the answer under some templates

**Found by** an independent test, by a model.

**How it showed.** Under a template in Muse Glimmer's form, llama.cpp gave `to=self<|message|>Maybe 20 units?…` as a finished answer. vLLM with no parser did the like for any template with several marks.

**Cause.** The node learned the marks from llama.cpp's rendering of a begun answer. That is llama.cpp's own guess, which here left out ` to=self`.

**Fix.** The node takes a whole turn from the template, has the model write it, and reads it as it would a user's answer. It does not start if the reasoning comes out as text. With vLLM it does not start if it cannot part the reasoning and there is no parser.

**Tests.** `model.TestANodeDoesNotStartOnLlamaIfReasoningWouldPassForTheAnswer` and `TestANodeStartsOnVLLMOnlyIfReasoningIsPartedAndTheAnswerKept`.

**Cost.** Such releases no longer start. A template that never shows earlier reasoning gives no sample, and no vendor's own template was tried.
