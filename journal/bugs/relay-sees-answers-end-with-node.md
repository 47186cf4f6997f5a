# A relay can tell which phones used a node that dies

**Found by** a model's reading of the threat model's limits. **No fix is possible.**

**Cause.** An answer stops when its node dies, and the relay carries that answer. The manifest must name a dead seat within seconds, or phones would pay for draws of it. So a relay can tie the answers that end
together to that seat. A gateway could send cover chunks for a while, but the phone must then ask again, and a delay long enough to hide among other seats' deaths is hours.
What the relay learns is a seat that no longer serves the chat.

**Test.** `gateway.TestKnownIssueARelaySeesWhichAnswersEndWithANode` is expected to fail.
