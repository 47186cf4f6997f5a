# A hedge and its first copy burned their token

**Found by** a review of the design, and then shown on real processes, by a model. Script: `known-j18-hedges-burn-a-token`.

**How it showed.** With one replica of each shard down and relays stalling, 2 of 2,727 questions with `MaxAttempts` 1 ended with their token spent and no answer.

**Cause.** Two gateways spent the same token at once, and each won one of the two votes that were left. With all three replicas up, both gave up 20 ms after such a split, though the third vote would have made one the winner.

**Fix.** With two replicas to ask, every spender asks them in the same order, and the second only after a yes. A split vote waits for the third like any other. A spend that has only one replica to ask is sent to none.
The script then showed 0 of 2,907.

**Tests.** `ledger.TestOneOfTwoCopiesWinsWhileAReplicaIsDown`, `ledger.TestASplitVoteWaitsForTheThirdReplica`.

**Costs.** While a replica is down or rationed, a spend waits for two syncs in a row. A used token that one replica has yet to copy waits for a paused one, for up to six seconds.

**What is left.** In both cases the question takes another token, and the ledger may lose one by its promise. Each has a `ledger.TestKnownIssue…`.

- Three copies can each win one vote. So can two, in the second before a silent replica is noticed, if it stays silent for six. An order at all times would end that. It would also make every spend wait for the first replica, so that one pause stalls the shard, which is what having no leader avoids. It was [tried](../lost-data-that-stays.md).
- A spend that is answered over six seconds late. A spender cannot tell a replica that has stored a spend from one that never got it, and must end the spend some time, so any limit has this case beyond it.
  Asking again cannot help: the retry may come through another gateway, and a replica that said yes to both would let the token be accepted twice.

**See also** [silent-second-replica-gets-no-spend](silent-second-replica-gets-no-spend.md).
