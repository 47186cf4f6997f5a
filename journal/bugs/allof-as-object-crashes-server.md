# An `allOf` that was an object crashed the model server

**Found by** an independent test of the clients and nodes, by a model. Script: `allof-as-object-crashes-server`.

**How it showed.** A schema of 200 bytes, which held itself through such an `allOf`, ended a node.

**Cause.** The node's checks looked into lists only, and llama.cpp walks an object as well.

**Fix.** It is refused. By reading, an object as `enum`, `required` or a union, a list as `properties`, and lists within `type` could likewise hide from the count of ways, and are refused too.

**Test.** Cases in `chat.TestRefusalsNameTheFieldAndQuoteNothing`.
