# Properties beside a union or a `$ref` could never be written

**Found by** an independent test of the clients and nodes, by a model. Script: `properties-beside-union-dropped`.

**How it showed.** A model that wanted `{"dose":1,"allergy":1}` answered `{"dose":1}`, which met the schema.

**Cause.** llama.cpp reads a `$ref` or a union in place of all that stands beside it.

**Fix.** [Flattening](allof-makes-any-value-an-object.md) gives those properties to each member.

**Test.** A case in `model.TestLlamaHeedsOrRefusesEveryField`.
