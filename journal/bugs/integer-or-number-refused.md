# A range of `["integer","number"]` with no integer in it was refused

**Found by** an independent test of the fixes to nodes, by a model, as a lead.

**How it showed.** 0.25 to 0.75 was "empty", though the schema is valid.

**Cause.** Bounds were [rounded inward](rounded-bounds-crash-server.md) whenever the types included `integer`.

**Fix.** `number` covers `integer`, so the server gets only that type, and the bounds as they are.

**Test.** Two cases in `model.TestLlamaHeedsOrRefusesEveryField`.
