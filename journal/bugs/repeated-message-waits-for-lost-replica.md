# A repeated message waited for a lost replica, while its node had the answer

**Found by** a model that read the slowest questions of a zone cut.

**How it showed.** At 200 questions a second, eight that were asked in the quarter second before the cut waited 2.6 to 6.2 s for their first outputs. Their nodes were in the zones that were left. `dd575e06` had six such questions.

**Cause.** A spend asks two replicas. The phone lost its gateway before any output, and sent the same token through another. That one got "spent" from one replica and yes from the one that had not been asked. The verdict then hung on the replica in the lost zone, for up to 6 s, and the resume waited for the verdict.

**Fix.** If a replica has said "spent" and there is no verdict after 50 ms, the gateway sends the node the resume alone. If the node has no answer, the verdict decides as before. In the same zone cut, the longest wait for a first output fell to 1.6 s.

Two simpler cures were dropped. To give up on the replica sooner loses a token whose first message won only one vote. To resume after 50 ms whatever the votes would drop a newly paid envelope that is meant to replace a waiting question.

**Tests.** `gateway.TestARepeatedMessageWaitsForNoLostReplicaIfItsNodeHasTheAnswer`, which waited 6.4 s before. `TestARepeatedMessageThatWinsAContestedTokenStartsItsAnswer` holds that no order of the node's reply, the verdict and the relay's end loses the token.
