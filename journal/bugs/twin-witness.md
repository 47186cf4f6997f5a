# Two machines with one witness's key cosigned two branches

**Found by** the project's own manual, which told the operator to make sure that the old machine is off. A model's script showed it on real processes. Script: `known-J13-twin-witness`.

**Cause.** A witness learnt of its key's earlier deposits once, at its start. Peers kept what either machine deposited later, and neither looked again.

**Fix.** Write, then read (`witness/fence.go`). A run deposits its claim and then asks for its key's deposits. After each deposit of a checkpoint it asks for a newer claim. Both reads are the `GET /latest` that existed, so no format changed, and peers of `04e153e` serve.

- A generation in the config, as the log's replicas have, would not have helped. The twin is a copy of the same folder.
- Incarnations now rise by a random step. Two machines that had heard the same would otherwise make the very same claim, and each take it for its own.
- The overtaken machine claims again and does not stop. Otherwise a twin that ran for a minute, or a dead run's late claim, would take a witness out until somebody noticed.
- With an odd number of peers, two deposits share only one peer, who may be hostile. So a claim goes to the larger quorum, that of a start.
- The first version claimed at the first cosignature. With five peers, a witness that had just started then said `ready` and could not cosign once two were down. `interop.TestLitewitnessCosignsTheLog` caught that, and the claim is now part of the start.

**Tests.** `witness.TestSimulationTwinsDoNotContradictEachOther`. With either read taken away it fails within six schedules (`TestSimulationCatchesWeakerFences`). `TestAHostilePeerCannotHideATwin` shows that no peer can be spared.
The second read hid an older weakened rule: "hearing one fewer" was caught in 1 schedule of 600, and no longer within the test's 200. `TestAHostilePeerCannotBeTheOnlyOneHeard` now builds that case by hand.

**Costs.** One more round trip among the witnesses for each new checkpoint.

**What is left.** A twin counts as the one damaged disk. With a twin, a hostile peer and another witness's lost disk together, that key may still cosign two branches. So may a twin that runs `04e153e`.
