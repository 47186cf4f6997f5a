# With spenders in only two zones, the smaller cannot restart the ledger

**Found by** a model, while it fixed [the cold start](cold-start-waits-for-third-spender.md). **It is not fixed.**

**How it shows.** A hand-made topology has its gateways and issuers in two zones. The larger is lost, and two replicas of a shard then start together. They wait, unready, and name the spenders that they have heard.
`blindlot topology` always spreads spenders over three zones.

**No fix is possible** without accepting tokens twice. The replicas see the same in these two histories:

1. The larger zone dies, and the replicas restart on their own disks.
2. The smaller zone is away while the larger spends tokens. The larger dies, and the replicas restart on disks from before.

If they vote in the first, they accept those tokens again in the second, which `TestAZoneThatWasAwayDoesNotVouchAlone` forbids. An operator ends the wait by starting a gateway or an issuer in another zone.

**Test.** `ledger.TestKnownIssueTheSmallerOfTwoZonesCannotRestartTheLedger` is expected to fail.
