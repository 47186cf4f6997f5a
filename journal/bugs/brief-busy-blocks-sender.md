# One `busy` held a sender for 50 s beside free slots

**Found by** an independent test, by a model. Script: `brief-busy-blocks-sender`.

**How it showed.** A node was full for a few seconds, and refused one request of a sender who had a long answer open. That sender's next request took 49 s, and one with a deadline of 20 s got `busy`.

**Cause.** A refusal narrowed the sender's queue, which widened only as requests ended.

**Fix.** It also widens by one if no request ends for 3 s after a refusal. That wait grows fourfold each time.

**What failed.** A timer of 2 s for each refused request. A batch of 100 on two slots then lost items, since each refusal that a node seals costs one of a question's four tokens.

**Tests.** `scenario.TestOneRefusalHoldsASenderForSecondsBesideItsLongAnswer`.
