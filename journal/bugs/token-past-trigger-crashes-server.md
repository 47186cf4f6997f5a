# A token that runs past a call's mark crashes llama.cpp

**Found by** an independent test, by a model.

**How it showed.** Where only the server reads calls, a token of four line breaks after `<tool_call>` crashed it.

**Cause.** Inferred: the token that ends the lazy grammar's trigger is not bound, and the server aborts if the grammar forbids its rest.

**Fix.** None yet.

**Test.** `e2e/known/testdata/token-past-trigger`.
