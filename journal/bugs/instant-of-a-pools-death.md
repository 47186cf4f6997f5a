# A question spent every redraw in a pool whose gateways blamed each dead seat

**Found by** a review of the tests, by a model. The test of this known issue had been given gateways that blame no seat, as real ones do once they have noticed.

**How it showed.** With the first workload back, the question paid four times in the dead pool and failed, beside a sound region.

**Cause.** Only failures that blame no seat counted against a region.

**Fix.** While a question waits among dead seats, each refusal counts too. It finds the region lost, and its next redraw takes it to another.

**Cost.** A phone that has another region waits 6 s for an eviction, in place of 3. If a zone is lost and no manifest drops its seats within about 3 s, a question that draws three of them changes region.

**What is left.** It pays up to three redraws where one would do, and with only one it fails. A gateway's word that one seat is down is the same whether one node has died or all, and the phone may name no second seat without paying.
To leave the region at the first dead seat would send a user abroad for every crash. Real gateways blame seats only until their next census, and with no delay on the links a question paid three times in 9 runs of 10.

**Tests.** `scenario.TestAQuestionThatMeetsOnlyDeadSeatsKeepsARedrawForAnotherRegion`, and `TestKnownIssueAQuestionSpendsRedrawsInADeadPoolWhoseGatewaysBlameEachSeat` for what is left.
`world.TestAQuestionFromTheInstantOfAPoolsDeathIsAnsweredInAnotherRegion` has the real gateways, with which it passes even if those refusals do not count.
