# A photo that needed no more memory was refused for it

**Found by** an independent test of the fixes to nodes, by a model, as a lead from reading the code. A unit test confirmed it; it was not shown on a running fleet.

**How it showed.** A question that had arrived whole got `busy` when the node charged it for a growth of 0 bytes.

**Cause.** Large questions may use only a part of a node's memory. Smaller ones that came later can take the total past that part, and every charge then fails.

**Fix.** A charge of nothing always succeeds.

**Test.** `node.TestAQuestionThatDoesNotGrowIsNeverRefusedForIt`.
