# A replica said that it had handed over when it had not

**Found by** an independent test of the fixes to the ledger, by a model, as two leads.

**How it showed.** A replica logged "handed over" once it had served the last copy, even to a peer of `04e153e`, which copies and cannot inherit. It also gave up without a word if its only live peer took over 2 s to answer.

**Cause.** It took a served copy for a handover, and gave each peer 2 s.

**Fix.** It now asks the heir what its next run will ask, and otherwise warns after 10 s. The limit of 2 s holds only once the other peer has answered.

**Test.** None of its own.
