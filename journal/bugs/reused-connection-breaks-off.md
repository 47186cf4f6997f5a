# A request that followed a streamed answer sometimes broke off

**Found by** a test of the project's own on llama.cpp, which failed once on a busy machine.

**How it showed.** A node did not start: "trying the model's chat template: the model server broke off its answer". In a loop of one streamed chat and one other request, 3 of 1,500 failed so. A user's question got a second try, after 250 ms and a test question.

**Cause.** The node kept connections for reuse, and each failure was the first request after a stream. It seems that llama.cpp hangs up then without a `Connection: close`. Go does not repeat a POST that it has written.

**Fix.** Each request has a connection of its own. The loop then had no failure.

**Cost.** One connection to a Unix socket for each request.

**Test.** The stand-in server of `model`'s tests drops any second request on a connection, and `model.TestAnAnswerThatIsCutShortOrEmptyIsNeverWhole` fails on that without the fix.
