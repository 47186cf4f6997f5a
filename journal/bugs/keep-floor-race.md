# Two orders with `--keep-floor` took the fleet under its floor

**Found by** an independent test of the log and the controller, by a model. Script: `keep-floor-race`.

**How it showed.** Two `seat retire --keep-floor` overlapped. Both exited 0, and four seats were left for good under a floor of six.

**Cause.** The command checked a preview, and then sent the order with no condition.

**Fix.** The order carries the condition, and the controller checks it in the order itself. It is sent whenever the preview kept the floor, with or without the flag, so a person is also asked if another order changed the effect meanwhile.

**Test.** `controller.TestTheFloorIsKeptByTheOrderAndNotByItsPreview`.

**Cost.** A leader of `04e153e` ignores the condition, so the race remains until the log's replicas are upgraded.
