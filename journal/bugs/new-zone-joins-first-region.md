# Seats in a later region's new zone are approved, and never serve

**Found by** an independent test of the operator's tools, by a model. Script: `new-zone-joins-first-region`.

**How it showed.** Nine seats in a new zone of the second region were added by the manual. None got a question, five stayed listed to keep the floor, and 8 of 930 questions failed.

**Cause.** The manual did not copy the log's folders, and the controller takes a zone that its config lacks for the first region's. That region's gateways got the addresses, and vouched for the seats.

**Fix.** The manual copies the folders. The controller refuses an approval that adds a seat to a pool whose region, by its config, does not have the seat's zone, and says what to do.
A new zone of the first region still needs no folder.

**Rejected.** Counting such seats as not well: a growth by two seats would pass, and they would never serve. Taking an unknown zone for no region: it would break the first region's growth.

**Tests.** `TestARosterGainsNoSeatThatItsRegionsGatewaysWouldNotFind` and `TestAnApprovalWithASeatOfAnotherRegionIsRefused`.

**What is left.** By reading, a replica that missed its folder and leads after the approval still has the wrong gateways judge those seats (`TestKnownIssueAnOldConfigPutsAPoolsSeatInAnotherRegion`).
A fix needs platforms and gateways to know and say their region, which changes their configs. That was not tried.

**A new pool passes the check.** An independent test, by a model, added one in a new zone, and 6 of 6 phones got `fleet-too-small` for its model, in three runs. Its seats are added only after the approval, so the controller has not heard from them.
The manual's step now copies the log's folders, which cured it in that test. The controller's check was not widened.
