# A cancel that overtook its question was forgotten

**Found by** an independent test of the phone's side, by a model.

**How it showed.** With the ledger paused for 0.3 s, 10 of 10 cancelled questions still ran 2 s later.

**Cause.** The node says `not-held` to a cancel that it does not know, and the phone sent only one.

**Fix.** The node keeps its newest 65,536 such cancels for 10 s, and checks their proofs when an envelope brings the secret. The question then never starts.
A first attempt had the phone repeat its cancel for 2 s. That worked, but held up `Close`, sent requests long after a call had ended, and let the model start.

**Tests.** `TestACancelThatOvertakesItsQuestionStillStopsIt`.

**Cost.** The first limit was 256, which a stranger could fill while the ledger was slow: `held.TestACancelThatComesFirstOutlastsThousandsOfStrangers`. Now a flood takes about 8 MiB, and must bring one node 65,536 cancels while the question waits to push out a true one, whose answer then stops after 8 s with no reader. No bound can rule that out, since nothing tells a true cancel from a false one until the envelope comes.
