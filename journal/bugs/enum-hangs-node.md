# A large enum in a union hangs a node

**Found by** an independent test of the fixes to nodes, by a model. Script: `enum-hangs-node`.

**How it showed.** A union of 40 arrays over one `enum` of 5,000 codes ended the node, and cut a neighbour's answer.

**Cause.** The count of a schema's ways takes an `enum` for one, and llama.cpp keeps a stack for each value.

**Fix.** One limit of 4,096 ways holds for what the server gets. A long `enum` of texts in an answer's schema gets a [tree](word-list-grammar-refused.md) beside it, which llama.cpp reads first, so the request that showed the bug is now answered. Counting alone would have refused a plain list of 5,000 codes, which used to work. A tool's schema is shown to the model and so stays as it is, and there each value counts.

**The same mistake elsewhere.** The count also took for one way an object with 500 optional properties, the start of a union of 1,000 tagged members, and an integer with wide bounds. It stopped 24 levels down, and so missed a union that lay deeper, and ways that double at every third level. It now runs over the graph of values until nothing grows, for at most 128 rounds.
To refuse no more ordinary schemas for that, members add up only within a property of the same name, and a tag may be a short `enum` or a reference.

**Wrong guess.** A first count added up `additionalProperties` over all members, which would have refused a tagged tree of ten open objects.

**Cost.** Refused now are a tool with over 4,096 values in one `enum`, a union that holds itself with no tag and the same names, and a `$ref` into an example. The weights of the server's own rules are estimates. Only the tiny model's 354 tokens were tried, and each way costs more with a larger vocabulary.

**Test.** `chat.TestOnlySchemasThatWouldHoldUpAServerAreRefused`, `chat.TestATreeMatchesJustItsWords`, `model.TestLlamaPicksFromALongList`.
