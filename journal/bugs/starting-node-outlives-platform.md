# A node that was starting outlived its platform

**Found by** a model that repeated CI's tests on crowded cores. `e2e.TestAModelServerIsConfinedAndDiesWhole` failed once with "something has outlived its platform".

**How it showed.** The test kills a platform just after it has launched a node. Twelve minutes later that node still ran, with no parent. It had no quote and no question.

**Cause.** A node looked for its platform's end only once its engine was ready, and this one waited for a model server that had died with the platform.
The sandbox usually ends it. By our reading, bubblewrap asks for that signal only when it has made the sandbox, so a platform that dies before then sends none.

**Fix.** A node watches for its platform's end from the boot message on.

**Test.** `node.TestANodeThatWaitsForItsEngineEndsWithItsPlatform`, which fails without the watch. The first test is unchanged.

**What is left.** A model server has no pipe to watch, and no fix was tried for it. An independent test, by a model, killed platforms 236 times within 0.3 s of a launch: no node was left, but 40 model servers were, as before this fix. They hold no question. The script is `model-server-outlives-platform`.
