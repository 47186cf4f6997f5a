# A 64-bit bound made every integer one digit

**Found by** an independent test of the clients and nodes, by a model. Script: `uint64-bound-cuts-number`.

**How it showed.** Under `"maximum": 18446744073709551615` a model that wanted to write 16 digits answered `1`, which meets the schema. The signed type's own bounds got status 400.

**Cause.** llama.cpp casts each bound to a signed 64-bit integer, and takes that type's limits for no bound. The same cast cuts off fractions, so that `"exclusiveMaximum": 2.5` shut out 2.

**Fix.** The node rounds an integer's bounds so that they allow the same integers, and clamps them to one short of those limits. Dropping the bound was not chosen, since llama.cpp then allows only 16 digits. The answer is still checked against the app's own schema.

**What is left.** llama.cpp cannot write a bounded integer of 2^63 or more.

**Test.** `model.TestLlamaHeedsOrRefusesEveryField`.
