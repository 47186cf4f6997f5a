# JSON that the app had begun after other text was not seen as begun

**Found by** an independent test, by a model.

**How it showed.** After a bare code fence or inline reasoning and `{"dose":`, the model was made to write a second object, so start and rest together were not JSON. Under Llama 3's form, given words before a required call were `rejected`.

**Cause.** The node looked for begun JSON only at the message's start or after a fence that said `json`. With no mark for calls, it took the whole message for the call's start.

**Fix.** It takes the object, list or bare call that the message ends within, whatever comes before. If earlier words hold the same kind of bracket, the server refuses the grammar, and the question is `rejected`.

**Tests.** `model.TestAnAnswerGoesOnFromItsGivenStart` and `TestARequiredBareCallFollowsGivenWords`, on real llama.cpp.
