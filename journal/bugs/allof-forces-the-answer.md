# An `allOf` of several objects forced another answer than the model's

**Found by** an independent test of the fixes to nodes, by a model. Script: `allof-forces-the-answer`.

**How it showed.** Under `allOf: [Base, {anyOf: [allergy, none]}]` the model could write only `"kind":"none"`. Under inheritance it had to invent an optional dose. Both met the schema.

**Cause.** From its behaviour, llama.cpp merges the members' properties by name, keeps the last, and requires all of a direct member's.

**Fix.** The node does the merge. Only what a direct member requires is required, and a property that several of a union's members name may meet any of them. That allows all that the schema does, and the check of the answer catches the rest. Multiplying the unions out was not chosen, for its size.

**Failed attempt.** An `allOf` that a merged property leads back to was first left as it was, and llama.cpp crashed on it. That inner level now allows any object.

**Cost.** A model can mix a union's members. Such an answer or `strict` call is `rejected`, and another call passes as it is.

This merge has since been [replaced](allof-makes-any-value-an-object.md).

**Test.** Cases in `model.TestLlamaHeedsOrRefusesEveryField`.
