# A tag with both a `const` and an `enum` let a union end a node

**Found by** an independent test of the fixes to nodes, by a model. Script: `const-beside-enum-hangs-node`.

**How it showed.** A union that holds itself passed the count of ways, doubled at each level of the answer, and ended the node.

**Cause.** Where a tag had both a `const` and an `enum`, the [new count](enum-hangs-node.md) read the `enum`, and llama.cpp the `const`.

**Fix.** Such a property counts as no tag.

**Test.** A case in `chat.TestOnlySchemasThatWouldHoldUpAServerAreRefused`.

**See also** [union-under-allof-hangs-node](union-under-allof-hangs-node.md).
