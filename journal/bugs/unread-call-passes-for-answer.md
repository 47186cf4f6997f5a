# A whole call passed for a finished answer where nobody could read calls

**Found by** an independent test, by a model.

**How it showed.** Under SmolLM3's and GLM 5.3's templates, a call in the prescribed form reached the app as words, with `finish_reason: stop`. The tool never ran, and no error said so.

**Cause.** Both the node and llama.cpp find the form of calls by having the template write one. SmolLM3's lists tools but writes no call, and GLM 5.3's fails on one in build 9222. The node refused tools only if the template did not list them, and otherwise left the calls to the server.

**Fix.** With llama.cpp, a request that may call a tool is `rejected` if the template writes no call, with a result after it or without. A template that fails only on results still serves a first turn. vLLM is left alone, since its parsers do not depend on the template.

**Test.** `model.TestLlamaIsOfferedNoToolsUnderATemplateThatCannotWriteACall`.
