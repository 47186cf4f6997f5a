# One host left a relay 30 questions a second

**Found by** the project's own list of known issues.

**How it showed.** In a simulation, one host that offered the gateways' capacity in requests for bundles kept nearly all new questions out.

**Cause.** Requests that asked for no view were counted for no source. And a source's share was in proportion to what it offered, so offering more won more.

**Fix.** Every request is counted, and a source that floods the relay has them judged as new work. While a few heavy sources make most of the requests, everybody else goes first.
Beside one or eight hosts that offer ten times the capacity, two thirds or more of phones' new questions pass at the first try, whatever the hosts claim.

**Tests.** `admit.TestNoHostKeepsNewQuestionsOut`, `TestAHostThatAsksForNoViewLeavesNewQuestionsTheirShare` and `front.TestASourceOverItsShareIsRefusedThoughItAsksForNoView`.

**Cost.** While a relay rations, an address that sends it over about 350 requests a second can have a message or a resume refused, and must send it again.

**What is left.** A thousand addresses that each ask as little as a phone, and hellos so many that refusing them takes all the CPU. Both have a `TestKnownIssue` in `admit`.

**A bug of the first fix.** An independent test of it, by a model, killed a gateway in a deep overload, and 20 of 152 answers broke for phones behind one address. Their resumes passed more often than others' new questions, so the address counted as over its share.
A request that asks for no view is now judged only if heavy sources have had over 1,024 passes by their priorities: `admit.TestPhonesBehindOneAddressAllResumeInADeepOverload`.
