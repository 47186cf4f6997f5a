# A flood of parts or cancels shut out sound ones

**Found by** a model, as what the fix of [resumes-starve-a-seat](resumes-starve-a-seat.md) had left.

**Cause.** Parts and cancels each had a rate, which a flood of their own kind could use up.

**Fix.** They now have the same bound as resumes, and no rate: the node keeps both in memory of a fixed size anyway.
A part counts only once it is whole, or uploads that never end would fill the bound. The node's list of parts took time in proportion to its length, and no longer does.

**Test.** `gateway.TestFloodsOfPartsAndCancelsShutOutNoOther`.

**What was left** is in [full-memories](../full-memories.md).
