# A tool's results got round the bound on nesting, and spelled control tokens

**Found by** an independent test of two earlier fixes, by a model. Scripts: `joined-results-crash-node` and `escaped-result-forges-a-turn`.

**How it showed.** With Gemma 4's first template, llama.cpp parses a result as JSON. 400 results of one call, each 200 deep, crashed it. A result that wrote `<` as `\u003c`, as Go's encoder does, made a second system turn.

**Cause.** The node checked texts as the app had written them, and not as the template would get them. It joined results after their check, and undid escapes only in arguments.
Reading found a third way: a spelling that is split over several parts of a message, which templates write end to end.

**Fix.** Results are joined first. One routine finds spellings behind escapes, in arguments and results. A spelling that spans parts gets a joiner between them.

**Cost.** The refusal for nesting names the message's role, and no longer its number.

**Test.** `model.TestDeepNestingNeverReachesTheServer` and `TestNoEscapeOrSplitHidesAControlToken`.
