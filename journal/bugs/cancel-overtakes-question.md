# A cancel that overtook its question was forgotten

**Found by** an independent test of the phone's side, by a model. Script: `cancel-overtakes-question`.

**How it showed.** With the ledger paused for 0.3 s, 10 of 10 cancelled questions still ran 2 s later.

**Cause.** The node says `not-held` to a cancel that it does not know, and the phone sent only one.

**Fix.** The node keeps its newest 65,536 such cancels for 10 s, and checks their proofs when an envelope brings the secret. The question then never starts.
A first attempt had the phone repeat its cancel for 2 s. That worked, but held up `Close`, sent requests long after a call had ended, and let the model start.

**Tests.** `TestACancelThatOvertakesItsQuestionStillStopsIt`.

**See also** [strangers-push-out-early-cancel](strangers-push-out-early-cancel.md).
