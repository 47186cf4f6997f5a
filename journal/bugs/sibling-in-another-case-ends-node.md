# A new file whose name differed only in case ended the node

**Found by** an independent test, by a model. The watch on a measured file's folder had caused it.

**How it showed.** Creating `clinic-q4.gguf` beside the measured `clinic-Q4.gguf` counted as a write.

**Cause.** Some folders ignore case, and report a name as the writer spelled it. So the platform ignored case in all.

**Fix.** It does so only in a folder that finds the watched name under a second spelling, and does not list both.

**Tests.** `fileevents.TestASiblingInAnotherCaseIsNoWrite`, and `TestEverySpellingCountsOnlyInAFolderThatIgnoresCase` on a simulated folder. No real file system that ignores case was tried.
