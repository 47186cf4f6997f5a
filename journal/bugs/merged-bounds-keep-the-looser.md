# An inclusive bound hid a tighter exclusive one

**Found by** an independent test of [the flattening of schemas](allof-makes-any-value-an-object.md), by a model. Script: `merged-bounds-keep-the-looser`.

**How it showed.** An integer from 1 to 100, and under 10, was called with 11.

**Cause.** llama.cpp reads an exclusive bound only where there is no inclusive one.

**Fix.** The looser inclusive bound gets a name that the server does not know, in every schema.

**Test.** Two cases in `model.TestLlamaHeedsOrRefusesEveryField`.
