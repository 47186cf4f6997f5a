# vLLM dropped an earlier call's arguments

**Found by** an independent test, by a model.

**How it showed.** Arguments that an app had encoded twice became `{}`. The model read 94 tokens with or without 60 more words there.

**Cause.** The node wrapped only arguments that were not JSON, and vLLM keeps only an object.

**Fix.** The node wraps all that is no object, and an object that repeats a name, of which a parser would keep one value.

**Tests.** `model.TestAnEarlierCallsArgumentsReachTheServerAsAnObject`.
