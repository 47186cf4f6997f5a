# An acknowledged release was lost with two of the log's disks, or all before the archive had it

**Found by** the project's own manual, which admitted both. A model's scripts showed them on real processes. Scripts: `known-J8-two-log-disks`, `known-d13-archive-window`.

**How it showed.** With one replica behind and two disks lost, the witnesses refused the shorter tree and no controller answered. With all disks lost and the archive one entry behind, `log restore` refused, and only a new log would do, which strands every phone.

**Cause.** The witnesses made an entry irrevocable without holding it.

**Fix.** Our witnesses are given the entries before they cosign, and keep the newest 256 bundles. A leader that no quorum will cosign for takes them back, and so does a restore. `docs/protocol/log.md` has the rules and what is left.

- The unit is a whole bundle with its checkpoint and one proof, so every copy checks itself, and a hostile witness can only withhold.
- Entries go first, in a request of their own. Sent after the cosignature, they could die with the log while the witnesses were already bound.
- The witness says what it lacks, so the log keeps no record of who has what, and a witness that lost its disk is refilled. A reply without the header is other software, or an earlier release.
- Only `signing_keys` count when entries come back. `witness_only_keys` may have been stolen.
- `log restore` names each release whose binary the archive lacks.

**Designs that were dropped before they were written.**

| Design | Why not |
|---|---|
| Acknowledge only once the archive has the entry | One more machine that stops the log. And phones see an entry when it is cosigned, not when it is acknowledged |
| Take entries from mirrors and monitors | Mirrors keep hashes and the last manifest, in memory, and nobody need run a monitor |
| Witnesses keep the whole log | Only the log may grow with the log's age |
| Witnesses keep the controller's state too | It is private. A restore already rebuilds it from the entries |

**Tests.** `log.TestEntriesThatTwoDisksLoseComeBackFromTheWitnesses`, `TestARestoreTakesFromTheWitnessesWhatTheArchiveLacks`, `TestAWitnessThatLacksEntriesIsSentThemAgain`, `TestOnlyEntriesThatTheLogSignedAreReclaimed` and the witnesses' `shelf_test.go`.
The consensus simulation has no witnesses, so these run real replicas beside five real witnesses and two that know only C2SP.

**Costs.** Each append takes one more round trip and two more syncs at each witness, and at first [sent it the whole last bundle](slow-link-to-witnesses-stops-log.md). A witness stores about 130 MB.
A thief of the log's key gains something: see [stolen-log-key-strands-witnesses.md](stolen-log-key-strands-witnesses.md).

**See also** [archive-ready-in-witness-outage](archive-ready-in-witness-outage.md).
