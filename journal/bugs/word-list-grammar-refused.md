# A grammar that lists words is refused

**Found by** an independent test of the fixes to nodes, by a model. **No fix has been tried.** `e2e/known/testdata/word-list-grammar-refused` shows it.

**How it showed.** One of 180 drug names was `rejected`, where `9d870d3` answered in 0.08 s.

**Cause.** The count of ways multiplies by the start's fan, which only one place has.

**What to try.** Count the fan where it occurs.
