# A whole call passed for a finished answer in words

**Found by** an independent test, by a model. The fix of [mention-becomes-a-call](mention-becomes-a-call.md) had caused it.

**How it showed.** A model wrote "I have logged it." and a call with its keys in another order, doubled braces, or another tool's name. In 6 of 6 the app got that as words, with `stop`.

**Cause.** A mark that the exact form did not follow was taken for a mention, and nothing looked further.

**Fix.** The node guesses neither way. A finished answer is `rejected` if JSON or an argument's tag follows such a mark, or a word and the closing mark. So is one whose words hold something like a [bare call](braces-fail-beside-bare-calls.md). A first version looked only at their end, and a second independent test saw it drop the first of two calls.
A `stop` of one line break ended a call just after its mark, which also passed. That is now `truncated`.

**Cost.** Beside tools, a sentence that names the opening and then the closing mark fails too.

**Tests.** `model.TestACallInAnotherFormDoesNotPassForWords` and `TestAStopStringThatCutsACallAfterItsMarkFailsTheAnswer`, on real llama.cpp.
