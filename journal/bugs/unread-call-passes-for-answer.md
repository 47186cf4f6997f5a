# A whole call passed for a finished answer where nobody could read calls

**Found by** an independent test, by a model.

**How it showed.** Under SmolLM3's and GLM 5.3's templates, a call in the prescribed form reached the app as words, with `finish_reason: stop`. The tool never ran, and no error said so.

**Cause.** Both the node and llama.cpp find the form of calls by having the template write one. SmolLM3's lists tools but writes no call, and GLM 5.3's fails on one in build 9222. The node refused tools only if the template did not list them, and otherwise left the calls to the server.

**Fix.** With llama.cpp, a request that may call a tool is `rejected` if the template writes no call, with a result after it or without, and the server has no parser of its own for that template. A template that fails only on results still serves a first turn. vLLM is left alone, since its parsers do not depend on the template.

**The first fix refused too much.** A second independent test, by a model, found that it rejected tools under LFM2's and LFM2.5's templates. Those write no call, but llama.cpp knows them by their words and reads their calls. The node now also has the server render a chat with a tool whose schema has a `$ref` to nothing. The server refuses that only where it builds a grammar for calls. An unknown `type` does not tell, since LFM2's grammar passes over it, and a request's `verbose` showed no grammar.

**Test.** `model.TestLlamaIsOfferedNoToolsWhoseCallsItCannotRead`.
