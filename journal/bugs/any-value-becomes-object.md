# A value of any type could only be an object

**Found by** an independent test of the clients and connectors, by a model. Script: `any-value-becomes-object`.

**How it showed.** Where a schema had `{}`, a model that wanted to write 1111 answered `{}`, which met the schema.

**Cause.** llama.cpp reads an empty schema as any object. The node mended only one that was the whole schema.

**Fix.** Each becomes `{"description":"any value"}`. A list of all types was not chosen, since the model reads a tool's schema.

**The same mistake elsewhere.** Of 15 other forms tried on llama.cpp, these failed and are rewritten too: `true` as a schema, `allOf` with one member that is no object, `"items": false` after `prefixItems`, and `patternProperties`, for which the server allowed only `{}`.

**What is left.** Beside a schema for `items` the server passes over `prefixItems`. In a tool it passes over `patternProperties`. Only a `strict` tool's call is checked afterwards.

**Test.** Cases in `model.TestLlamaHeedsOrRefusesEveryField`.
