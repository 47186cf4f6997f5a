# llama.cpp dropped the schema of an open object with some names

**Found by** an independent test of the fixes to nodes, by a model. [A fix](any-value-becomes-object.md) had spread it from `additionalProperties` to `patternProperties`. Script: `open-object-drops-schema`.

**How it showed.** With names such as `µg` and `mg`, or `dose[mg]`, no grammar was in force, and a valid request ended as `empty-answer` or `rejected`.

**Cause.** From its behaviour, llama.cpp spells "any other name" as a tree of unescaped bytes. Of all ASCII characters, `\` and `]` broke it. So did names with over 1,000 different beginnings, such as 110 of 12 letters.

**Fix.** The server gets such an object closed, which is how it reads one with no `additionalProperties`. If that keyword holds a schema, the app wants further properties, so the request is rejected with the reason. `^` counts too, since it would negate its class.

**Cost.** Some names beyond ASCII happened to parse, and their objects are now closed or rejected as well.

**Test.** Cases in `model.TestLlamaHeedsOrRefusesEveryField`.
