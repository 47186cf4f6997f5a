# A daily quota with no counter

## The problem

Issuers have no state, and the ledger can do one thing: say yes to a value once. So an account's day is a set of slots, each spent
once, and an issuer must find a free one. Asking whether a slot is free uses it up.

## Options

| Option | Why not |
|---|---|
| The phone names its next slot | A reinstall, a lost reply or a second phone gives a wrong number, and the search is needed anyway. A stock client names none |
| Slots in order, from 0 | An issuer that has forgotten an account walks past every spent slot: 62,500 spends, halfway through a quota of two million |
| Doubling, then halving | Each probe beyond the frontier succeeds, and leaves a hole that misleads the next search |
| A slot a token | Doubles the ledger's load |
| **Any free slot, in a random order** | Chosen |

Nothing needs the slots to be used in order. A random one is free with a probability equal to the share left, whatever the quota's
size. An issuer that forgets everything between requests took under 1.5 tries a batch to use half of two million tokens
(`TestForgetfulIssuersFindFreeSlotsQuickly`; theory says 1.39). A new account, whose user is waiting, takes one.

The order is a random start and a stride coprime to the number of slots, so an issuer that remembers three numbers never tries a
slot twice, knows exactly when none is left, and then refuses without asking the ledger.

## Small requests

A slot is 16 tokens. A stock client asks for one at a time, and would get a sixteenth of its quota. So the issuer keeps the rest of
a slot in memory as credit. Losing that costs the account at most 15 tokens, and can never give it more than its quota. In tests,
three issuers serving twelve phones of one account hand out exactly the quota, in single tokens or in mixed batches.

## Limits

- With 99% of a large quota gone, a request can meet 128 spent slots. It is then told to ask again, and the walk goes on from there.
- An issuer whose clock is wrong charges the nearest open day, so an account may get tomorrow's tokens early, but not twice.
- An issuer also signs under the previous key. Refusing would fail phones whose manifest is seconds old, and would protect nobody:
  only the phone can hold an issuer to one key.

## A ledger that answers late

A ledger that records spends and answers too late made every refused request use up new slots: 48 requests left about 200 of 2,000 tokens.

| Option | Why not |
|---|---|
| Ask for the same slot again, and take "spent" as our own | Another issuer may have won it, so the quota would no longer hold |
| Retry only the doubtful slots | One slow shard's slots fill the list and block the account on sound shards |
| A budget of doubtful slots that refills with time | Refuses the account for a while after the ledger is well |
| **After a doubtful failure, spend random values until one gets its yes** | Chosen |

A probe costs no account anything and needs no clock. The same 48 requests now leave at least 1,904 (`TestASlowLedgerDoesNotBurnTheDay`).
