# A trust root that had been succeeded was said to be in force

**Found by** an independent reading of the operator's tools, by a model.

**How it showed.** Publishing an earlier version's proposal again was acknowledged, which the command prints as "is in force". An operator who wanted that version back would have believed it.

**Cause.** Any logged root counted as a repeat of the order.

**Fix.** Only the newest does. An earlier one is refused, with the version that is in force.

**Test.** `controller.TestATrustRootThatHasBeenSucceededIsNotSaidToBeInForce`.
