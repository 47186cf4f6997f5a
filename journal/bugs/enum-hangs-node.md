# A large enum in a union hangs a node

**Found by** an independent test of the fixes to nodes, by a model. **No fix has been tried.** `e2e/known/testdata/enum-hangs-node` shows it.

**How it showed.** A union of 40 arrays over one `enum` of 5,000 codes ended the node, and cut a neighbour's answer.

**Cause.** The count of a schema's ways takes an `enum` for one, and llama.cpp keeps a stack for each value.

**What to try.** Count its values.
