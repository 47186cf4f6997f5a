# Two ledger disks that went back together accepted tokens twice

**Found by** the project's own design, which admitted it as a limit. A model's script showed it on real processes: 100 of 100 tokens, with nothing voided. Script: `known-D14-two-disks-rolled-back`.

**Cause.** All evidence of a shard's progress lay inside the shard. With the third replica down since the snapshot, nobody knew that the two disks had been further on.

**Fix.** Ballots carry the replica's mark. Gateways and issuers keep the latest, on disk too, and show it first on every new link. A starting replica that is shown a higher mark than it holds is damaged,
and the rule for two damaged disks then voids the epochs. Replicas that start together wait for a spender, however long that takes. `docs/protocol/ledger.md` says who must still all forget together.

Spenders that come later count too: see [late-spender-ignored.md](late-spender-ignored.md).

**What no design can close.** If every machine that saw a spend goes back to before it, the fleet is in a state that it really was in, and must act as it would have then. Voiding at every restart of two replicas would close it,
and would turn each power cut into an outage of up to an hour.

Short of that, safety trades against waiting. Only the gateway that accepted a token is sure to know of it, so full safety needs every gateway, and one dead gateway would then keep a shard down after a power cut.
A shard that goes on with some set of spenders can be fooled by that set. It cannot tell a power cut that only one zone has come back from, from old disks and a zone that was away: whatever waits in the second must wait in the first.

So **no fix is possible** while a shard survives a power cut with one gateway dead. Let S be the machines that come back, and G the dead gateway:

1. At a time T all lose power. S comes back, and the shard votes. A fresh token is accepted.
2. At T all but G and two replicas are cut off, and G gets that token accepted. Then G dies and the rest lose power. The two replicas come back on disks of T.

S has the same disks and gets the same messages in both, so it accepts the token in both. A clock shows only a longer power cut. Any further party that is asked, such as the controller, is one more member of S.
A spend that waited for more machines would only raise the number of old disks in the second history, and the promise already ends at one.

**Tried and dropped.**
- Spenders showed all three marks, and replicas passed them on. At seed 5217 of the simulation, a shard that had lost all three disks then no longer looked new, voided nothing, and accepted a token twice. A shown mark now only sets the damage.
- Waiting a fixed time for spenders. It fails in the likeliest case, a whole site that comes back with the ledger first.
- Storing the marks in the controller. It would make a restart wait for the log, and would be as late as the reports that feed it. It would show one more case, a restore of the ledger and of most spenders but not of the log. It was not built.

**Tests.** `ledger.TestDisksThatGoBackTogetherAcceptNothingTwice`, in which only a stopped gateway's disk knows.
`ledger.TestKnownIssueAFleetThatForgetsTogetherAcceptsATokenTwice` is expected to fail. The simulation rolls back any disks that spenders saw further on, and has two more weakened rules.
The drill's broken build that keeps spends only in memory had to stop raising its mark too, or the spenders gave it away.

**Costs.** 8 bytes a ballot, and one small synced write a second on each busy gateway and issuer. A shard with two or three starting replicas votes up to 0.4 s later, and only once spenders of two zones run.
A new dialect of the ledger's link, which falls back for earlier releases.

**See also** [away-zone-vouches-for-old-disks](away-zone-vouches-for-old-disks.md).
