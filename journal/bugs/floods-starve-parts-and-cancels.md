# A flood of parts or cancels shut out sound ones

**Found by** a model, as what the fix of [resumes-starve-a-seat](resumes-starve-a-seat.md) had left.

**Cause.** Parts and cancels each had a rate, which a flood of their own kind could use up.

**Fix.** They now have the same bound as resumes, and no rate: the node keeps both in memory of a fixed size anyway.
A part counts only once it is whole, or uploads that never end would fill the bound. The node's list of parts took time in proportion to its length, and no longer does.

**Test.** `gateway.TestFloodsOfPartsAndCancelsShutOutNoOther`.

**What is left.** A flood can put out a stored part, which its phone then sends again,
or a cancel that has overtaken its question, which then runs for 8 s: `held.TestKnownIssueAFloodOfForgedCancelsPutsOutATrueOne`.
A node cannot tell either from a forged one until the question has come, so any fixed memory can be filled. For a cancel that takes 65,536 forged ones while the question's token is being spent.
