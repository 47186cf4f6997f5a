# One lost connection cost a stopping ledger replica its heir

**Found by** a model that ran the ledger's tests over and over on a starved machine.

**How it showed.** `TestRunsThatNeverVoteLeaveTheHeirToTheNext` failed 1 run of 95, when its process stood still for 5 s. In a fleet with one replica dead, the shard would have stayed down after a planned restart.

**Cause.** A stop made each of its three calls once: the search for a peer that votes, the heir's confirmation, and the withdrawal. A handshake is given up after 3 s, and a withdrawal was after 2 s, though a handover may take 10.

**Fix.** All three repeat a failed call within their limit, and a withdrawal gives the heir the whole 10 s. A refused connection ends the repeats: a peer that has ended holds no inheritance, and a fleet that stops together should not wait for itself.

**Test.** `ledger.TestAStopOutlastsABadLinkToTheHeir` breaks two connections of a handover, and holds up a withdrawal for 3.5 s. It fails without either half of the fix.

**Costs.** A stop takes 2 s beside a peer that fails at once in another way, as with no route, and 10 s if both do. A stall of over 10 s still forfeits the heir.
