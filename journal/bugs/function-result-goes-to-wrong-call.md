# A `function` message was given to the last call, whatever it named

**Found by** an independent test of the clients, by a model. Script: `t2-function-result-goes-to-wrong-call`.

**How it showed.** In the older form of calls, an app sent a weight of 70 and an age of 40. The model read that `age_years()` gave both, or that `weight_kg()` gave 40. The status was 200.

**Cause.** That form pairs by name. The node, which turns it into the form with IDs, gave each result the ID of the latest call.

**Fix.** A result goes to the first open call of its name, or else to the latest of that name. One whose function was never called is a result with no known ID: it stands alone, or answers the only open call. With several open calls it is refused.

**Test.** `model.TestAFunctionsResultGoesToTheCallOfItsName`.
