# Tool results out of order swap their facts

**Found by** an independent test of the fixes to nodes, by a model. Script: `tool-results-swap`.

**How it showed.** Under a template that shows no IDs, two drugs' doses were swapped, and the answer had status 200.

**Cause.** The node checks only that each result shows.

**Fix.** For every kind of server, the node arranges a chat so that the nth result in a row answers the nth call of the message before it. Sorting alone would have left the same swap in four other forms: a call with no result, a result that comes after later calls or words, calls in two messages before one row of results, and one result in two messages. IDs that repeat, as some servers give them, pair in order within the latest message.
Moving a late result back to its call was not chosen: the chat could then end in the assistant's words, which llama.cpp takes for the start of its answer. So the call moves forward.

**What is left.** A result whose ID no call has can only be paired by its place.

**Test.** `model.TestAResultsPlaceSaysWhichCallItAnswers`.
