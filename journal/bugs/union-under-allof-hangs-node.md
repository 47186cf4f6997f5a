# A tagged union under an `allOf` ended a node

**Found by** an independent test of the fixes to nodes, by a model. Script: `union-under-allof-hangs-node`.

**How it showed.** A union that holds itself passed the count of ways, and ended the node when its answer nested deeply.

**Cause.** Under an `allOf` the members' properties are [merged](allof-forces-the-answer.md), so that their tags part nothing.

**Fix.** They count as no tags.

**Cost.** A union under an `allOf`, with two members that hold it under one name, was refused. Since [flattening](allof-makes-any-value-an-object.md) it passes if its tag comes first.

**Test.** A case in `chat.TestOnlySchemasThatWouldHoldUpAServerAreRefused`.
