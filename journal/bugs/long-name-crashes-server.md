# One long name of a property crashed the model server

**Found by** an independent test of the fixes to nodes, by a model. Script: `long-name-crashes-server`.

**How it showed.** An open object with a name of 100,000 letters ended a node.

**Cause.** The allow-list bounded the count of properties, and not a name's length. llama.cpp seems to recurse once for each byte.

**Fix.** A name may have 2 KiB. [Closing such objects](open-object-drops-schema.md) had already mended the case that was reported, but 200,000 underscores crashed the server in a closed object too. 4,000 did not, nor 200,000 in a `const` or a `format`.

**Test.** A case in `model.TestNoQuestionEndsLlama`.
