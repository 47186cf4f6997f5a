# A silent issuer kept a phone over 10 s after a break

**Found by** CI: `fleet.TestEveryQuestionIsAnsweredTenSecondsAfterABrokenShardReturns` failed, and then in 4 of 32 repeats.

**How it showed.** A phone with no token was answered up to 10.5 s after the shard's return, where the promise is 10 s.

**Cause.** A trace of its requests shows two issuers that refuse within 110 ms, and then a wait of 8.1 s for the third, which is paused. Each silence doubles the next wait, in case the link is slow. The issuers had held the first requests for 6 s while the ledger was down, and only a good reply cleared that count.

**Fix.** An issuer's refusal clears it too, since it shows that the link works. The worst phone of 24 runs then waited 8.7 s.

**Wrong guess.** Clearing it only on `unavailable` changed nothing. These issuers say `ledger-unavailable`.

**Tests.** That one, unchanged.
