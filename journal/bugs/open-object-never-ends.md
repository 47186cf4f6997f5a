# A small model invented properties until its limit

**Found by** an independent test of [the node's grammar](../own-grammar.md), by a model. It was a regression from that fix.

**How it showed.** Under three required properties and no `additionalProperties`, 3 of 3 answers of SmolLM2 ended with `length`. The last release finished them.

**Cause.** The grammar followed the standard, by which such an object is open.

**Fix.** An object that names properties gets others only if it asks for them, as before. A tool with empty `properties` gets none.

**Tests.** `schema.TestAGrammarLeadsAModelToItsSchema` and `TestAToolWithEmptyPropertiesTakesNoArguments`.

The same test found four more faults of that fix by reading.

| Fault | Fix | Test |
|---|---|---|
| A required `dose` that came early could be forced into an optional `dose_max` | It may come early | `schema.TestARequiredPropertyThatComesEarly…` |
| A template could show required arguments as optional | `required` is shortened only where the template shows the full list beside it | `schema.TestATemplateThatShowsNoNotes…` |
| The tagged name `age>65` was cut at `>` | The schema's names are matched first | `model.TestArgumentsBetweenTags…` |
| A tagged `5` was a number if any member of a union allowed one | Earlier arguments narrow the members | The same |
