# A tag that the merge had replaced still counted, and a node hung

**Found by** an independent test of the clients and nodes, by a model. Script: `overridden-tag-hangs-node`.

**How it showed.** In a union that holds itself, each member had its own `const` and then a common `enum`. Every answer on the node stood still until `stall`.

**Cause.** The merge gave the server the `enum`, and the count of ways saw the `const`.

**Fix.** [Flattening](allof-makes-any-value-an-object.md) keeps the values that both allow, and what it writes is what is counted.

**Test.** Cases in `chat.TestAMergeHidesNothingFromTheModel` and `TestOnlySchemasThatWouldHoldUpAServerAreRefused`.
