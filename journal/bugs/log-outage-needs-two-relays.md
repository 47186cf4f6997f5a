# With the log down, a phone needed two relays

**Found by** a review of the promises, by a model. It was a regression from the fix of [one-relay-hides-revocation](one-relay-hides-revocation.md).

**How it showed.** A phone needed two relays once the log had been down for 30 s, where questions are promised for 10 minutes.

**Cause.** One server never settled a doubtful view. From one relay's word alone that cannot be mended: an outage of the log and a hidden revocation look the same.

**Fix.** The relay carries sealed requests to gateways, and cannot forge their replies.
So when no other relay answers, the phone asks a gateway for its log's size, and uses the view if that is no larger. A reply counts only within 5 s, or the relay could keep one from before a revocation.
Asking an issuer was rejected, since it would time an account against a question.

**Test.** The two cases of `TestQuestionsFlowWithTheLogAndRelaysDown` with two relays down, and `gateway.TestAGatewayTellsHowMuchOfTheLogItHasSeen`.

**What is left.** A hostile relay with a gateway that is hostile or cut off from the log can hide a revocation from a phone that hears no other relay, until its view expires. That history is the same,
byte for byte, as one in which the log and the other relays are down, so no client can answer in one and refuse in the other. A gateway of `04e153e` gives no size, and the phone then refuses.

**Cost.** If only one relay answers, a question waits five round trips more. Gateways have one more path.
