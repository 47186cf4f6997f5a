# A model went round in an object's optional properties

**Found by** an independent test, by a model.

**How it showed.** Of 8 ordinary extractions by a trained model, 4 wrote `"smoker": true` until the limit, and 1 was rejected. `dd575e06` finished all 8. A tool that was not strict got a call with one name twice.

**Cause.** The node's grammar allows optional properties in any order, which takes a state for each set that has come. It spent at most 64 states on an object, and beyond that remembered nothing.

**Fix.** Larger objects share a budget, which keeps about eight optional properties exact. Beyond it an object remembers the last run of properties that came in the schema's order, which takes a square number of states. Allowing only that order would be exact and small, but would again drop a property that a model writes late. A call that still repeats a name is `rejected`, strict or not.

**Tests.** `TestAModelCannotGoRoundInOptionalProperties` and `TestACallThatGivesAnArgumentTwiceFails`.
