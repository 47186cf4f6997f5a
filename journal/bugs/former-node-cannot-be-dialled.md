# A short cut in a rollout broke every answer of the former node

**Found by** three independent tests, by models. Scripts: `short-cut-in-rollout-breaks-answers` and `vacated-node-exits-in-short-cut`.

**How it showed.** A cut or pause of 4 s broke 14 of 14 open answers at a seat that had just been handed over. With no `overlap`, 13 of 13 finished answers of sleeping apps were lost.

**Cause.** A node that left its seat closed its port, and lived only on the links that it had. A gateway closes a silent link after 2 s. It could then dial only the next node, which said `not-held`, and the former one exited since it had no link.

**Fix.** Any gateway can [dial a former node](../../internal/wire/nodestate/doc.go) until that holds nothing. The node listens on loopback, and whichever node has the seat's address passes connections on to it.
While no next node listens, the platform lends the former one the address. The node stays for its readers with no link too.

The flag by which a new gateway keeps resumes away was deleted at first. An independent test, by a model, then lost sleepers' answers in the rollout from `dd575e06`, whose nodes cannot be dialled (`upgrade-rollout-loses-sleepers`). So the flag is back.

| Other way | Why not |
|---|---|
| A second public port | Every firewall would change, and a new gateway could learn the port only from the controller, which may be down |
| One port that all the nodes share | A rollback's node could not listen, and the kernel would choose the node |
| The platform keeps the port, and passes sockets to nodes | Released nodes listen by themselves, so both ways would stay |
| More patience on a former node's links | It helps neither a reset nor a new gateway |

**Tests.** `world.TestAnAnswerOutlivesEachShortFaultAtEachStepOfARollout`, `gateway.TestFormerNodesAreDialledAgainUntilTheyHoldNothing` and `TestANodeTunnelsOnlyGatewaysAndOnlyToItsSeatsFormerNodes`.
`TestAStoppingNodeWaitsForTheReadersOfItsLastAnswer` had demanded the early exit, and now demands the wait.

**Costs.** Two ALPN names, a frame, and five fields between platform and node. A platform that stops within 10 s of an answer now waits those out even if no gateway is left, so `blindlot up` may take its whole 3 s to stop.
It takes this release on the gateway, the platform and both nodes, so the rollout that brings it is not covered yet. A tunnel needs the node at the address to run.
