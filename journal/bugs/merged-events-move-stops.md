# A pause of vLLM moved a stop, and broke an answer with log probabilities

**Found by** an independent test, by a model.

**How it showed.** After a pause of 2 s, a `stop` with `min_tokens` beyond it cut answers at 764 letters of 2,716, with `finish_reason: stop`. With only a `stop`, the usage and log probabilities ran up to 300 tokens past it. An app that slept for 30 s with 20 `top_logprobs` got 346 tokens of 3,000.

**Cause.** vLLM merges all tokens that wait for a reader into one event. The stopper took an event for a token, and the reader failed on one of over 1 MiB.

**Fix.** The reader splits an event by its log probabilities before anything else sees it, and the node asks for those whenever a request has a `stop`. An event may be as large as an answer. [The ranges of requests](../ranges-of-requests.md) has the options.

**Tests.** `model.TestAnAnswerIsTheSameHoweverVLLMMergesItsEvents` and `TestOneEventMayHoldThousandsOfTokensWithTheirLogProbabilities`.

**Cost.** With a `stop`, vLLM works out each token's log probability, and the node parses each event by itself.
