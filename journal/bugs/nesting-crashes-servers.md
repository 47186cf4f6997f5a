# Deep nesting crashed a model server, and then a second one

**Found by** an independent test, by a model.

**How it showed.** A model that was stuck on `[[` in JSON mode ended 2 of 5 nodes. An earlier call's arguments, 40,000 deep, or a prefilled answer, 10,000 deep, ended one and broke its other answers.

**Cause.** llama.cpp parses those by recursion, and they are strings, so no bound on a request's depth saw them. The node looked for a crash only before an answer's first token, so the phone took the question on.

**Fix.** JSON may be nested 256 deep in earlier calls, tools' results, the start of a constrained answer, and the JSON and calls that the model writes. Beyond that the request is `rejected`.
Every question that a server holds when it crashes is `model-failed`, whether its answer had begun or not.

**Cost.** After a crash, an answer that was not streamed is no longer made again on another seat. A server that is killed from outside still lets it move.

**Tests.** `model.TestDeepNestingNeverReachesTheServer`, `TestAnAnswerThatNestsWithoutEndIsEnded` and `TestAQuestionWhoseAnswerHadBegunGoesToNoSecondNodeAfterACrash`.
