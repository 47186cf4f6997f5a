# A gateway that had just started ended an answer that a vacated node held

**Found by** a review of the design, and then shown on real processes, by a model. Scripts: `resume-through-new-gateway`, `known-j11-resume-after-vacating`, `known-j11-resume-through-new-gateway`.

**How it showed.** With two gateways of three restarted while a node had vacated its seat, up to 3 of 23 answers ended in `not-held`.

**Cause.** A new gateway cannot reach a node that has closed its port, and asks only its successor. The phone believed the second `not-held`.

**Fix.** For an answer that the app is reading, the phone asks through every relay, up to 8, with no pause. A search of 3 s was tried first, and made
every real loss of an answer 3 s later to report.

That left a phone whose every relay used a gateway that started after the node vacated. So a gateway now tells relays that it is a newcomer, for the 10 s that a vacated
node lasts, after its start or after it has been cut off from the nodes. Relays send resumes to the others. If there are no others, the node has no link left, and has ended.

Three ways for a new gateway to reach the old node were rejected. A second port needs a change to every firewall. Sharing the port stops a rollback to a release that does not share it.
Asking other gateways needs a new kind of link.

**What is left.** A relay that only forwards, or one of an earlier release, reads no such flag. Behind one, the phone's search has to meet an older gateway.

**Tests.** `TestAnAnswerIsSoughtThroughEveryRelay`, `relay.TestGatewaysThatMayLackANodeAreUsedLast` and `gateway.TestAGatewayIsANewcomerWhileANodeThatItNeverMetMayHoldAnswers`.

**Costs.** An answer that is really lost costs up to 8 resumes in place of 2. A gateway gets no resumes for its first 10 s, and its notices have a third byte.
