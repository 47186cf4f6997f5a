# A property under `then`, or one that was only required, could never be written

**Found by** an independent test of the clients and nodes, by a model, as a lead. A test on llama.cpp confirmed it.

**How it showed.** A model that wanted to add a property which only a `then` named had to leave it out, and the answer met the schema. With a name that stood only in `required`, every answer was `rejected`.

**Cause.** llama.cpp writes only the names under `properties`.

**Fix.** [Flattening](allof-makes-any-value-an-object.md) adds the others there, unless the object says whether it has further properties.

**What is left.** Such a property may take any value, and is offered whether or not its condition holds. The check of an answer or a `strict` call catches a wrong one, except under `dependentSchemas`.

**Test.** Two cases in `model.TestLlamaHeedsOrRefusesEveryField`, and one in `chat.TestAMergeHidesNothingFromTheModel`.
