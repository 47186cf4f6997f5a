# Two kinds of tag kept nothing apart, and a union ended a node

**Found by** an independent test of the fixes to nodes, by a model. Its scripts were `const-beside-enum-hangs-node` and `union-under-allof-hangs-node`.

**How it showed.** A union that holds itself passed the count of ways, doubled at each level of the answer, and ended the node.

**Cause.** Where a tag had both a `const` and an `enum`, the [new count](enum-hangs-node.md) read the `enum`, and llama.cpp the `const`. And under an `allOf` the members' properties are [merged](allof-forces-the-answer.md), so that their tags part nothing.

**Fix.** Neither counts as a tag.

**Cost.** A union under an `allOf`, with two members that hold it under one name, is refused.

**Test.** Cases in `chat.TestOnlySchemasThatWouldHoldUpAServerAreRefused`.
