# A chat was rejected for an earlier call with no arguments

**Found by** an independent test of the clients and connectors, by a model, as a lead. A test on llama.cpp confirmed it.

**How it showed.** A chat whose earlier call had `"arguments": ""` was `rejected`, though the node passes such a call to an app as whole.

**Cause.** llama.cpp parses the arguments as JSON.

**Fix.** It gets `{}` in their place.

**Test.** `model.TestLlamaReadsAnEarlierCallWithNoArguments`.
