# A burst failed questions that there was time for

**Found by** an audit of eased tests, by a model.

**How it showed.** In the model of two relays, a tenfold burst of 4 s failed 5,313 of 13,530 questions. Phones of `68e117b` were never told to give up in it.

**Cause.** A relay could say only "in a second" or "give up", and said the second once six seconds of work waited.

**Fix.** A refusal [books a place](../judged-once.md#relays) and names it. The phone adds at most a second to that, and only its deadline ends its tries. None fails.

**Tests.** `admit.TestWhatCanBeWaitedOutFailsNoQuestion` has the old test's load and length, and a sharper and a longer burst.
