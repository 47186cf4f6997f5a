# A relay named the seat by timing a resume

**Found by** an independent test of the public ports under stress, by a model.

**How it showed.** With four seats 0.5 ms apart, a relay that ended a response and timed the first byte of the resume named the seat of 52 to 60 of 60 answers.

**Cause.** A node sends a resume's first chunk at once and unpaced, and the gateway passed it on at once. Reading every other reply showed a second way: a relay that keeps the old stream open sees it cut one round trip to the node after the resume or a cancel.

**Fix.** The gateway holds a resume's first bytes until one of the times at which refusals leave. That covers a later message with a new token too, since the node may hold its answer. The cut of a replaced or cancelled reader leaves at a random time within 400 ms. Holding either until the 10 ms grid was rejected: the relay chooses when it sends, and so can search for the edge.

**Test.** `gateway.TestAResumeDoesNotTimeTheNode` and `TestTheEndOfAReplacedReaderDoesNotTimeTheNode`. The tests' phone waits out the hold before it reads a resume.

**Costs, and what is left.** A resume's first chunk comes up to 20 ms later, and the first output for a question's later paid message up to 100 ms. Not examined: whether the credit of a large upload shows the distance to the node.

## Watching a node with copies

**Found by** a model's reading of the threat model's limits.

**Cause.** A relay can send a phone's request again for as long as the gateway's key lasts, and each copy went to the node. The first refusal that took 400 ms in place of 20 showed when that node fell silent,
and the next manifest named its seat.

**Fix.** Once a node has had its last word on an encapsulated request, the gateway repeats that word by itself. Remembering every request for a key's life would take gigabytes. Remembering only
those that a node has refused, and parts, takes little, and each copy renews its entry. `gateway.TestCopiesOfARequestDoNotShowWhenItsNodeFallsSilent` shows it.

**Costs.** Up to about 40 MB in a gateway under a flood, and one look-up for each message. A relay still gets one sample from each gateway, and another for each 262,144 forged requests that it sends there.

## What cannot be fixed

An answer stops when its node dies, and the relay carries that answer. The manifest must name a dead seat within seconds, or phones would pay for draws of it. So a relay can tie the answers that end
together to that seat. A gateway could send cover chunks for a while, but the phone must then ask again, and a delay long enough to hide among other seats' deaths is hours.
What the relay learns is a seat that no longer serves the chat. `gateway.TestKnownIssueARelaySeesWhichAnswersEndWithANode` shows it.

The time of an answer's first output holds the distance to the node, beside the ledger's time and the model's. A relay gets it once for each question. Rounding it up would delay every answer, and was not tried.
