# One host left a relay 30 questions a second

**Found by** the project's own list of known issues.

**How it showed.** In a simulation, one host that offered the gateways' capacity in requests for bundles kept nearly all new questions out.

**Cause.** Requests that asked for no view were counted for no source. And a source's share was in proportion to what it offered, so offering more won more.

**Fix.** Every request is counted, and a source over its share has them judged as new work. While a few heavy sources make most of the requests, everybody else goes first.
Beside one or eight hosts that offer ten times the capacity, 0.7 or more of phones' new questions pass at the first try, whatever the hosts claim.

**Tests.** `admit.TestNoHostKeepsNewQuestionsOut`, `TestAHostThatAsksForNoViewLeavesNewQuestionsTheirShare` and `front.TestASourceOverItsShareIsRefusedThoughItAsksForNoView`.

**Cost.** While a relay rations, a busy proxy that is over its share can have a message or a resume refused, and must send it again.

**What is left.** A thousand addresses that each ask as little as a phone, and hellos so many that refusing them takes all the CPU. Both have a `TestKnownIssue` in `admit`.
