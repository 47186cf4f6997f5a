# A ledger replica that could not vote said `ready`

**Found by** a review of the fixes, by a model.

**How it showed.** It said so after 3 s with no spender.

**Cause.** It was excused for the sake of operators who start role by role, and the test's assertion had been reversed to suit. That broke the meaning of `/readyz`.

**Fix.** The excuse is gone, and the assertion is back. No tool of the project waits for the ledger before it starts gateways, and a new shard needs no spender. The manual says to start all three roles before waiting.

**Test.** `ledger.TestDisksThatGoBackTogetherAcceptNothingTwice`.
