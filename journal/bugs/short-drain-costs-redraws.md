# A short `drain` made planned work cost redraws

**Found by** a model, reading the journal. An upgrade with a drain of 3 s had paid three.

**Cause.** Installed phones hold a draw for up to 27 s, whatever the topology says.

**Tried, and undone.** The controller drained for at least 28 s outside a development fleet. That overrode a documented setting in silence, and stopped the scripts that rehearse rollouts on production folders.
Refusing the key would stop such a fleet's log at its upgrade. So it stays the operator's choice. The default is safe, and the manual gives the cost of a shorter one.

A longer `restart` stays allowed too. It is the model's load that outlasts a chat's two minutes, and a shorter limit would only fail the rollout.
