# A log with slow clocks never published again after an outage

**Found by** an independent test of clocks and networks, by a model.

**How it showed.** The replicas' clocks were steadily 3 minutes slow. After 140 s down they said ready, blamed the witnesses and acknowledged nothing, until phones failed.

**Cause.** A replica took the time of the checkpoint that it replayed at its start for the present, so both its clocks agreed that the true time was a leap.

**Fix.** It takes only the times of checkpoints that the present leader publishes after the replica has caught up. A deputy likewise takes only a time that has just changed.

**Tests.** `log.TestALogWithSlowClocksPublishesAfterAnOutage`.

**Costs, and what is left.** Replicas that all restart during a real leap do not object to it, as the protocol's page always said.
