# Seats that are held out were misjudged in a rollout's trial

**Found by** the planner's two simulations, in 3,000 schedules with fresh seeds. Neither was played on real programs.

**How it showed.** In one schedule, four seats ran a release that none had proved, where three may. In another, a seat that had served a sound release for minutes went back to its old one after a single exit.

**Cause.** Both seats were held out. The count of unproved seats that holds drains back skipped seats that are not in service, though three of those had just been given the release.
And a held seat never goes live, so it never ends its proof. Its time ran out unseen, and its first exit then looked like a seat that had never come up.

**Fix.** That count includes held seats until their new node is ready. Time out of the manifest counts only against a seat that is in service.

Our first fix counted them until a gateway reached them. An independent test, by a model, cut ten held seats off, and a sound rollout stood still for two minutes. `TestHeldSeatsThatNoGatewayReachesHoldUpNoRollout` fails on that.

**Test.** Seed 41000330 of `TestPoolsAndShiftsUnderRandomOrders` and seed 41001357 of `TestSimulation`, which failed before. 1,400 further schedules then passed.
