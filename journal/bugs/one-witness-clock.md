# One witness's wrong clock disabled every relay's guard, and kept nodes from restarting

**Found by** an independent test of clocks and networks, by a model.

**How it showed.** With one witness 3 minutes fast, relays refused 9 of 9 guarded requests. In an outage of the log, 0 of 6 nodes came back.

**Cause.** A server kept every good cosignature, and `CosignedWithin` demanded that all of them were fresh.

**Fix.** It counts the fresh ones against the quorum, as phones do.

**Tests.** `mirror.TestAServerNeedsOnlyAQuorumOfTheWitnessesClocks`.
