# Tool results out of order swap their facts

**Found by** an independent test of the fixes to nodes, by a model. **No fix has been tried.** `e2e/known/testdata/tool-results-swap` shows it.

**How it showed.** Under a template that shows no IDs, two drugs' doses were swapped, and the answer had status 200.

**Cause.** The node checks only that each result shows.

**What to try.** Sort results into the order of their calls.
