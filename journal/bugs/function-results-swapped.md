# Results in the role `function` were swapped

**Found by** an independent test of an earlier fix, by a model. Script: `function-results-swapped`.

**How it showed.** In a chat that mixes OpenAI's two forms, the model read an age of 75 and a weight of 40, in 3 cases of 3.

**Cause.** The phone and the node dropped such a result's ID, and the node gave every result with no name to the last call.

**Fix.** An ID that names a call is kept. Results with no name answer the latest message's calls in turn.

**Test.** `model.TestAFunctionsResultGoesToTheCallOfItsName`.
