# A first approval went under the floor with `--keep-floor`

**Found by** an independent test of the operator's tools, by a model. Script: `first-approval-passes-keep-floor`.

**How it showed.** The first approval of an upgraded fleet named its retired seats too. The command exited 0 with 5 seats live under a floor of 6.

**Cause.** The guard looked only for a fall in live seats. Here the floor rose.

**Fix.** An effect carries the floor before the order, and a rise over the live seats breaks the floor too.

**Test.** `controller.TestAFirstApprovalThatRaisesTheFloorOverTheLiveSeatsIsGuarded`.
