# Timing tied an account to a question

**Found by** reviews of the design, by a model. The threat model admitted it.

**Cause.** An issuer knows the account, and a gateway sees the question's seat. The operator runs both, and can match a visit to one with a visit to the other.

| The operator could | Now |
|---|---|
| Choose when `blindlot ask` refills, by holding back the end of its answer | A device whose clients end after one question refills as that question starts, before any gateway has answered. `TestAGatewayCannotTimeTheRefillOfAProgramThatEndsEachTime` |
| Cause a visit by refusing three tokens | [Only if the phone has its own reason](dead-wallet-fails-questions.md) to doubt its wallet |
| Match a first question, or one that found the wallet empty, with its tokens | Left. `TestKnownIssueAQuestionThatWaitedForTokensFollowsThem` |
| In thin traffic, match the refill of such a program with its question | Left |

**Why the rest is inherent.** A question with no token cannot leave before an issuer has answered, and the user waits for it, so it follows within the user's patience. An operator can empty any wallet by refusing to issue.
A longer pause only widens the crowd, and in thin traffic there is none. Failing in place of waiting does not help: the user asks again as soon as it works.
A program that lives only for its question can refill only then, unless something else calls `Refill`.

**Dropped on paper.** Leaving a due refill to the next run. A user who asks once and returns days later would find no reserve.

**Cost.** One small save at the first such `Close`.
