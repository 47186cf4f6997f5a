# A call was forced into another tool's schema

**Found by** an independent test of the clients and connectors, by a model. Script: `tools-share-definitions`.

**How it showed.** Two tools each defined `Unit`, and syrup was ordered in mg. With definitions named in Cyrillic, a dose of 1111 became 1. Both answers had status 200.

**Cause.** llama.cpp compiles all schemas into one grammar, and names a reference's rule by the ASCII letters and digits of its path.

**Fix.** A reference keeps its path only if that is plain and no earlier schema of the request has it. Otherwise its definition is renamed, and any other target is copied among the definitions. Renaming all was not chosen, since the model reads a tool's schema.
For this the rewriting of a schema became a walk over its tree, in place of edits to its text.

**The same mistake elsewhere.** Tried on llama.cpp, `"$ref": "#"` was refused, and a `$ref` at the root hid the references of all definitions. Both work now.

**Test.** Cases in `model.TestLlamaHeedsOrRefusesEveryField`. `chat.FuzzSchema` checks that every reference still leads somewhere.
