# A thief of the log's key can leave honest witnesses on a dead branch

**Found by** the project's own threat model. `witness.TestKnownIssueAThiefOfTheLogsKeyStrandsTheWitnesses` shows it, and is expected to fail. No phone accepts two histories, but all come to refuse.

**No fix is possible at the witnesses.** To a witness, whoever holds the key is the log. The thief shows three witnesses one extension and four another. Each must cosign the first that it sees, or an honest log could not grow. No tree extends both, and neither side is a quorum.

Refusing to cosign without the entries was weighed. It does not stop that split, since the thief can hand over the entries of both branches. It would also refuse logs of `04e153e` in an upgrade, and witnesses that run other software cannot do it.

**What changed.** If the thief gives the witnesses its entries, and the branch ends in a manifest, the log's next leader takes them in as it would its own lost ones. That is the only way on if phones have seen them. It also means that a thief can get entries into the running log, where before it could only stop it.
Phones' promises hold against a hostile log, so that gains it no question. A leader reclaims only when it is elected, and only under a present key, so retiring the key shuts the thief out.

If no quorum cosigned the false branch, the cure in `docs/operations/witness.md` frees the witnesses (`TestRetiringTheLogsKeyFreesAWitnessFromAFalseBranch`).
