# A byte that is not UTF-8 cost a redraw

**Found by** an independent test, by a model.

**How it showed.** A model wrote one such byte in a plain answer. The question ended in `unavailable`, and cost a redraw.

**Cause.** llama.cpp breaks the answer off with an error of its parser, on `/completion` too. The node put any error within a plain answer down to its own server.

**Fix.** After that error, a server that passes the node's test ends the question in `model-failed`, so it goes to no other seat. The answer itself is still lost.

**Test.** `model.TestAByteThatIsNotUTF8SendsNoQuestionToAnotherSeat`, on real llama.cpp.
