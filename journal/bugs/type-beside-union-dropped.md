# A `type` beside a union was dropped

**Found by** an independent test of [the flattening of schemas](allof-makes-any-value-an-object.md), by a model. Script: `type-beside-union-dropped`.

**How it showed.** An integer with two ranges in an `anyOf` was called with 1111111111111111.

**Cause.** A lone `type` was thought too little to flatten a schema for. But llama.cpp enforces bounds only beside their type.

**Fix.** Any `type` but `object` counts. That one is common beside a union of references, which would all be copied for it.

**Test.** A case in `model.TestLlamaHeedsOrRefusesEveryField`.
