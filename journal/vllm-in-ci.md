# A real vLLM in CI

**Problem.** vLLM's tests were stand-ins written from its source. They passed while [nine faults](vllm-gets-the-nodes-grammar.md) stood, because a stand-in has no compiler, parser or cache.

| Question | Tried | Chosen |
|---|---|---|
| Which build | The makers' build for x86 needs triton-cpu and oneDNN's source, which are no packages | Their runner for other CPUs, on conda-forge's PyTorch. Two lines differ |
| Which model | SmolLM2-135M neither reasons nor calls. Tuned for 24 steps on random examples, it filled its answers with white space under a schema, so little could be asserted | It is tuned on twelve fixed answers until each token has a probability of 0.9, which took 18 or 19 steps. A test then knows what the model meant, as it must to see a changed value |
| What to assert | Equality with the direct answer alone passes a fault that both sides have | A known answer where there is one. Besides, a case says that the direct answer is the same, or that it differs, which proves that the case meets vLLM's fault |
| Precision | With 16 bits, a batch's other requests may turn a close choice | 32 bits |
| Time | A limit fails on slow cores | None is asserted. A unit test shows that no two chats send one grammar's text |

**Failures.** Tuning with a thread for each of 32 busy cores had taken 60 CPU minutes when it was stopped, against 6 on four threads. The hub's client failed on a very long timeout in its environment, so the script fetches five files by that client's URLs.
A link in the install's path ended up in vLLM's first line, which the sandbox does not show, so both the script and the test resolve it.

**Times.** On an overloaded EPYC the install took 5 minutes and 14 CPU minutes. The test took 245 s on four cores, of which 110 were the start, with the hashing of the environment's 85,000 files.

With three such servers on those cores it took 373 s.

**Other parsers,** by `-vllm-parsers`, where only the fabric's side counts: with `qwen3` alone, the 54 cases that were run gave their outcomes. With no parser, 77 of 78 did, and a choice that begins with a line break was rejected.

**Not covered.** Photos, embeddings, a GPU, and calls in any form but Qwen 3's JSON.
