# Sound requests were `rejected`

**Found by** an independent test, by a model. The last row was a known issue.

| How it showed | Cause | Fix | Test, in `model` |
|---|---|---|---|
| Every turn after a call that Stop or the limit had cut | The servers parse earlier arguments | The node wraps what is not JSON as a text in an object. Closing it would show the model a dose of 1 where it had begun 100 | `TestAChatGoesOnAfterACallThatWasCut` |
| A chat that ends with the start of its JSON | The node checked the rest alone | llama.cpp runs the start through the node's grammar, and the node checks both together | `TestAnAnswerGoesOnFromItsGivenStart` |
| A schema with a null keyword | llama.cpp refused it | It [compiles no schema](../own-grammar.md) | `TestLlamaLetsAModelWriteEachValidValueUnchanged` |
| The first failures of a flaky server | Two failures around passed tests were taken for proof | They are `model-failed`, since the server has named no cause | `TestTheFirstFailuresOfAFlakyServerAreNotBlamedOnAQuestion` |

A question that fails twice on a server that passes its tests still counts as rejected in the node's metrics. As a failure it would let one user's questions count against a release.
