# With `logprobs` and tools, an answer repeated its given start

**Found by** an independent test, by a model.

**How it showed.** After the start `Take 1` the app got `Take 1.5 mg` for the rest. With `stop`, the log probabilities ran past the stop string.

**Cause.** Where only llama.cpp can read the calls, such a chat is not streamed. Its whole answer holds the start, and does not say which tokens made the words.

**Fix.** The node [now reads bare calls](braces-fail-beside-bare-calls.md), so Llama 3's templates stream. With the others it refuses such a chat beside `stop` or a given start.

**Test.** `model.TestLogprobsThatWouldNotMatchTheAnswerAreRefused`.
