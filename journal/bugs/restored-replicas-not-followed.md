# No running server followed a log that was restored under new names

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a restore onto `log-4` to `log-6`, 15 of 15 servers stayed behind, and phones refused with `stale-log` once the manifest had run out.

**Cause.** A mirror and the controller's client fixed the replicas at their start, and only a name that stayed was redirected.

**Fix.** Every role passes the config's list to its mirror, and gateways and platforms add it to the replicas among which they look for the leader.

**Test.** `mirror.TestAMirrorFollowsReplicasThatItDidNotStartWith`.

**Costs, and what is left.** The controller's client forgets no replica until a restart, so a search for the leader may try the lost ones first.
