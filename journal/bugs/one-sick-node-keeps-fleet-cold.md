# One crashing node kept a cold start going

**Found by** an independent test of the request path, by a model. Script: `one-sick-node-keeps-fleet-cold`.

**How it showed.** Half of the platforms came back after a power cut, and one of their 12 nodes crashed every 20 s. 78 of 78 questions were `busy` beside idle nodes.

**Cause.** Any rise over the last census counted as growth, and restarted the 30 s after which a cold start ends.

**Fix.** Only a new maximum since the cold start began counts. The script now has 62 of 62 answered.

**Tests.** `gateway.TestOnlyAFleetThatIsComingBackCountsAsStarting` has a crashing node, the same at a quarter of the pool, and a second loss.
