# A relay could group the answers of a seat that was a little late

**Found by** an independent audit of the tests, by a model.

**How it showed.** With 1 ms of jitter on its way to the gateway, a seat's first answers had gaps of 140 and 160 ms among those of 150. The test passed over the first ten answers, and failed on three of four paths once it counted them. Answers that were open when their node fell behind stayed off the stride until they ended.

**Cause.** A chunk had 4 ms to reach the gateway. One that took longer left a step after the others. Shifting the node was the only cure, and that needs misses to learn from, and helps only later answers.

**Fix.** Each answer has a schedule of its own at the gateway, which its first paced chunk fixes, with at least 10 ms to spare. The path by which a late chunk left between strides is gone. [The entry on strides](../strides.md#a-margin-for-each-answer) has the options, the cost and what is left.

**Tests.** `gateway.TestASeatAtTheEdgeOfAStrideNeverMissesIt` counts all 30 answers. `TestOpenAnswersKeepTheirPaceWhenTheirNodeFallsAStepBehindOrCatchesUp` failed in all ten of its cases before.
