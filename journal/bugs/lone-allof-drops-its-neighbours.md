# An `allOf` with one member dropped the type and range beside it

**Found by** an independent test of the fixes to nodes, by a model. It came from [a fix](any-value-becomes-object.md), and was in no release. Script: `lone-allof-drops-its-neighbours`.

**How it showed.** A dose from 1 to 5, with `"allOf": [{"not": …}]`, was called with 1111111111111111.

**Cause.** The node wrote such an `allOf` as `anyOf`, which llama.cpp reads in place of all that stands beside it. The list of neighbours that forbade this lacked `type` and the bounds.

**Fix.** Every keyword that llama.cpp heeds forbids it.

**Test.** A case in `model.TestLlamaHeedsOrRefusesEveryField`.
