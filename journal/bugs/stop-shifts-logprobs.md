# Log probabilities were dropped or merged

**Found by** an independent test of faults from public reports, by a model. Script: `stop-shifts-logprobs`.

**How it showed.** With `stop`, a stand-in for vLLM said "No." at 52.2%, and the app's first entry was the end of the turn, at 99.9%. Real llama.cpp gave 17 entries of 30.

**Cause.** The node dropped every event that had no text, and vLLM sends entries ahead of text that it holds back. llama.cpp's stream has no entry for a token that it holds back.

**Fix.** Entries with no text wait for the next output, or the answer's end. llama.cpp [no longer holds anything back](streamed-ending-is-lost.md).
The search for siblings found two more. A `top_logprobs` of 0 gave no entries at all on llama.cpp. And OpenAI's SDK for JavaScript, by its source, counts the entries of a stream's first event twice, so the role now comes in an event of its own.

**Tests.** `model.TestTokensThatBringNoTextKeepTheirProbabilities` and `model.TestAnAnswerIsWhatLlamasModelWrote`.
