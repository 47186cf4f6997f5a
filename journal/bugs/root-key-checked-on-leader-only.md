# A trust root fitted the leader, and not the next one

**Found by** an independent test of the operator's tools, by a model. Script: `root-key-checked-on-leader-only`.

**How it showed.** One follower missed its restart in a rotation of the log's key. `trust-root publish` exited 0. After the next election every server said `ready`, and phones refused every question.

**Cause.** The command checked a checkpoint, and every replica serves the leader's.

**Fix.** Each replica's status says which keys it signs with and which witnesses it asks, and the command refuses while a running one does not fit. For one that was down, the leader's watchdog has one more reason to give way: its own signing does not fit the root in force, and a peer's does. It never gives way to a peer that fits worse.

**Test.** `log.TestALeaderWithoutTheRequiredKeyGivesWay`, `controller.TestALeaderRequiresTheSigningOfTheRootInForce`.

**Rejected.** Ending a replica that does not fit. When the log's key is lost, no replica fits the root in force, and one must lead to log its successor.
Refusing while a replica is down was rejected too, since a dead machine must not keep a stolen key in force.

**The follower still said `ready`.** Only a leader has the root in force at hand. Its watchdog, which already judges each peer every 2 s, now tells the peer, whose `/readyz` gives the reason. The first test above checks that too.
A leader that does not fit tells nobody, or the loss of the log's key would leave no replica ready to be restarted in turn. A replica that has just started says `ready` until the next round.
