# An `allOf` of anything but objects could only be `{}`

**Found by** an independent test of the clients and nodes, by a model. Script: `allof-makes-any-value-an-object`.

**How it showed.** With `allOf: [{$ref}, {description}]` and an integer as the target, a tool was called with `{"d":{}}`. A model that wanted `null` for a nullable dose had to invent one.

**Cause.** llama.cpp reads every `allOf` as an object. [The node's merge](allof-forces-the-answer.md) covered only properties, and dropped the members' types.

**Fix.** Four other finds of the same hour had one root: the merge knew a few shapes, and the ways were counted on the app's schema while the server compiled another.
So the merge was replaced. A schema that joins references, unions and keywords is flattened until each value has only one of the three. Types, bounds and lists of values are intersected, properties are merged by name, and unions are multiplied out.
That flat schema is checked again, counted, and given to the server. No `allOf` reaches the compiler, and a schema that joins nothing is left as it is.

**Wrong turns.** An empty `required` in the first part hid those of the later ones. The seeded test allowed that, as it only leaves more to the answer's check, and the finder's scripts caught it.
Multiplying out "one of these properties is required" made a tool of 2.8 KB one of 51 KB, so in a tool such a union is only shown.

**Costs.** A union's common properties appear, and count as ways, once for each member. A tool's root lists all properties once more, since some templates read nothing else.
Of the values that 20,000 random schemas forbid, 1.9% were left to the answer's check, and none that they allow was shut out. 700 such schemas, as answers and as tools, crashed no llama.cpp.

**Test.** `chat.TestWhatIsCompiledAllowsTheValuesThatTheSchemaDoes`, and a case in `model.TestLlamaHeedsOrRefusesEveryField`.
