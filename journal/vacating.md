# A stopped node leaves its seat before it leaves its answers

## The problem

`troubled-rollout.json` overran by 94 s where it allows 60, and the rollouts of `two-rollouts.json` did not finish. The first release passed both.
A node now waits 10 s for phones that resume, and the next node waited for it. So a restart of 1.5 s took up to 13 s, and in a small fleet restarts go one to three at a time.
A real fleet paid too: each seat was out for its model's load and that wait, one after the other.

## Options for the wait

Only the last was built.

| Option | Why not, or why |
|---|---|
| The phone says that it has read its answer | If every phone does, each answer costs one more message. If only those on draining seats do, the relay learns that the seat is one of a few. A phone that vanishes says nothing |
| The node stops taking questions 10 s before the drain ends | Prepared draws are good for the whole drain, and would pay for a move |
| The node hands its answers to the next | The proof of a resume needs the secret, which opens the answer. A new release would read the old one's answers |
| The next model loads during the wait, and the next node starts after it | No change to gateways, and free if a load takes over 10 s. A quick restart still takes 10 s |
| **The node closes its port, and keeps its links** | The wait costs the seat nothing. The model server ends first, so a GPU never holds two |

A resume does not say which of the two nodes it is for. A mark of the node's run in the nonce would say it, but only after the first chunk.
So the gateway asks the present node and then the former, which costs one trip inside the fabric to the few resumes that need it.
The price is that a gateway which starts during those 10 s cannot reach the former node. A node that is still answering when its 30 s run out keeps the seat until it exits, as before.

## The wait was not all

We expected that to be enough. In simulation, with no wait at all, the first workload still took 135 to 139 s of its 130, and the second's last rollout 140 s of its 132.
Both lose a zone in the middle, which calls the drains back. What counts then is whether the seats that are left fit above the floor at once, since each further round costs a whole drain.

| Change, in order | `troubled-rollout.json` | `two-rollouts.json`, second rollout |
|---|---|---|
| No wait | 135 to 139 s, simulated | 140 s, simulated |
| Brief restarts may exceed a zone's limit by an eighth of the floor, and returning seats wait for a running proof | 135 to 137 s simulated, 140 s measured | 115 s, simulated |
| A new leader goes on with a proof, and drains that the floor can spare go on through a short pause | 121 s, measured | 112 s, measured |

The measured run showed what the simulation had not: a change of leader in a proof's last second made it take 19 s in place of 9. The new leader counted from its own first look,
and the fleet's clock was stored only when a seat changed. It is now stored each second of a rollout.

The other three changes apply only to a rollout that would miss its `--over`. An eighth of the floor, dead and listed for under 8 s, costs about as many redraws as
the lost zone's third of the fleet does in the second before it is evicted. A shorter drain or proof was rejected: the first is what a prepared draw needs, and the second what a release that fails late needs.
