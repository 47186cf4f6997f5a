# A long pause of the ledger costs an account the batch that it had asked for

**Found by** a model, which ran `known-J36-quota-is-inexact` again. **It is not fixed.**

**How it showed.** All three replicas were paused under a request for 256 tokens. The request was refused, and the account then got 1,744 of its 2,000.
That script [had passed](ledger-pause-loses-quota.md). It pauses the ledger until 2 s after the refusal, which [now comes](slow-pair-stops-issuance.md) after 6 s in place of 2. So its pause grew from 4 s to 8.

**Cause.** A spender ends a link whose replica is six seconds late. The replica then wakes, and stores the spends that its socket had taken. The issuer tries those slots again, and is told that they are spent.

**Why no issuer can take them back.** The ledger stores a digest and no owner. "Spent" is the same whether this issuer's lost spend won the slot or another issuer's did, and signing for it in the second case would exceed the quota.
So a lost reply of the ledger costs its slots, as a lost reply of the issuer costs its tokens. The loss is the requests under way, once: an issuer then risks no slot until the ledger has said yes to a random value.

**Weighed and dropped.**

| Way | Why not |
|---|---|
| Keep the link for as long as a spend hangs on it | A pause looks like a cut. After a cut the shard would stay down for that issuer until TCP's back-off ends, and the account's next requests would wait behind the first |
| Keep the old link beside a new one, for late ballots | A second life for links and for spends, on every question's path, which still loses the slots to a cut or a crash |
| Probe before each purchase | It only narrows the moment, and doubles the spends of the usual request |
| Store each slot's owner | A new journal format and a new ballot |

**Test.** `issuer.TestKnownIssueASpendThatIsGivenUpCostsItsRequestsQuota` is expected to fail.

**Since then.** [Fixed](lost-replies-cost-quota.md).
