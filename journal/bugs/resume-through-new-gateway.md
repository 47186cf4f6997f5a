# A gateway that had just started ended an answer that a vacated node held

**Found by** a review of the design, and then shown on real processes, by a model.

**How it showed.** With two gateways of three restarted while a node had vacated its seat, up to 3 of 23 answers ended in `not-held`.

**Cause.** A new gateway cannot reach a node that has closed its port, and asks only its successor. The phone believed the second `not-held`.

**Fix.** For an answer that the app is reading, the phone asks through every relay, up to 8, with no pause. A search of 3 s was tried first, and made
every real loss of an answer 3 s later to report.

**Not fixed:** a phone whose every relay uses a gateway that started after the node vacated. That needs a way for such a gateway to reach the old node.

**Tests.** `TestAnAnswerIsSoughtThroughEveryRelay`.

**Cost.** An answer that is really lost costs up to 8 resumes in place of 2.
