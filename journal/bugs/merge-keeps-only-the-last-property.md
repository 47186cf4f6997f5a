# A subtype that restated a property lost its base's schema for it

**Found by** an independent test of the clients and nodes, by a model. Script: `merge-keeps-only-the-last-property`.

**How it showed.** The base had an integer from 1 to 5, and the subtype added a description. The call was `{"d":1111111111111111}`.

**Cause.** [The merge](allof-forces-the-answer.md) took the last schema of each name, where all hold.

**Fix.** [Flattening](allof-makes-any-value-an-object.md) merges them, at any depth.

**Test.** A case in `model.TestLlamaHeedsOrRefusesEveryField`.
