# Cancelled patterns stopped everybody's schemas on vLLM

**Found by** an independent test, by a model.

**How it showed.** 16 cancelled requests with 30 fields like `[\p{L} ]{1,200}` left another user's JSON mode with no answer in 40 s.

**Cause.** The node spelled the counts as they were. xgrammar tries its vocabulary at each place, and nothing stops a compilation.

**Fix.** A grammar for vLLM has a weight, beyond which it is wider and the check of the answer decides. [The ranges of requests](../ranges-of-requests.md) has the times.
A repeated group was first widened only if it held a space. A second test stalled all answers with `([a-z]+,?)+`, whose copies can share out one word in many ways. Such groups are now widened too, in patterns and in schemas.

**Tests.** `schema.TestVLLMGetsAPatternThatIsExactOnlyWhereThatIsCheap` and `TestNoPatternOrSchemaGivesVLLMAVastGrammar`.

**Cost.** A model that overruns such a count is rejected, where it was cut off.
