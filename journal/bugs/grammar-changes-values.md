# llama.cpp's grammar changed values, and the result met the schema

**Found by** independent tests, by a model.

**How it showed.** With status 200, `5e-05` came as 5, null as a dose of 500, and a time four hours off. An optional allergy was dropped, a long ID was cut, and `[1,2,3]` came as `[1]`.
That held under a schema, in JSON mode and in calls, and with trained SmolLM2 too. A keyword that was null got the request `rejected`.

**Cause.** The grammar that llama.cpp makes of a schema forbids valid values, so the model wrote its second choice. The node's rewriting of schemas covered only some of those cases.

**Fix.** [The node makes the grammar](../own-grammar.md), for calls too where it can read them. Elsewhere the server is told to allow any JSON, and a number that it may have cut fails the call.

**Tests.** `model.TestLlamaLetsAModelWriteEachValidValueUnchanged`, `TestLlamaLetsAModelMeetAnyMixOfKeywords`, `TestANumberThatLlamasOwnGrammarMayHaveCutFailsTheCall` and `TestAGrammarLeavesAModelItsReasoning`.

**What is left.** In calls that only the server can read, its grammar forbade the escape `\/`. That is [now fixed in part](server-read-calls-alter-answers.md).
