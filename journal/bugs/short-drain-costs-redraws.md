# A short `drain` made planned work cost redraws

**Found by** a model, reading the journal. An upgrade with a drain of 3 s had paid three.

**Cause.** Installed phones hold a draw for up to 27 s, whatever the topology says.

**Fix.** Outside a development fleet, the controller drains for at least 28 s. Refusing the key would have stopped such a fleet's log at its upgrade.
A longer `restart` stays allowed. It is the model's load that outlasts a chat's two minutes, and a shorter limit would only fail the rollout.

**Test.** `controller.TestOnlyADevelopmentFleetDrainsForLessThanADrawLasts`.
