# The node did not see that vLLM's engine had crashed

**Found by** an independent test, by a model.

**How it showed.** The engine got SIGSEGV while it held a question, and a second node answered that question.

**Cause.** The node looked for a crash only after a broken connection. vLLM's HTTP process outlives its engine by up to 5 s, and reports an error.

**Fix.** After any error of vLLM's the node asks `/health`, and takes 503 or no answer for a crash. Questions that are sent in the next 5 s are not suspected.
The finder's check then still failed in three runs of four, which was first put down to the error's form. The answer had come from the dying server itself: a library's handler takes 2 s over SIGSEGV, while the engine's other threads go on. SIGBUS ends it at once.

**Tests.** `model.TestTheDeathOfVLLMsEngineIsACrash`.

**Cost.** An error of vLLM's takes 250 ms longer. The first question after an idle engine's death is `model-failed`. The node cannot tell a kill for memory from a crash there.
