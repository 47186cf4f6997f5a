# Vouchers for what is left of a slot

## The problem

The ledger gives out quota in slots of 16 tokens. What a request left of one lay in the memory of the issuer that had won it. For a quota of up to 16 that is everything.
While that issuer was paused, 8 of 24 such accounts got nothing. After its removal, 6 of 12 got a quarter of their quota, and were told that it was used up.

## The options

| Option | Result |
|---|---|
| Hand the credit to a peer at SIGTERM | By then the peers and the ledger refuse a removed issuer. It does nothing for a silent one |
| Hand it over when the trust root drops the issuer | An issuer does not know its public address, and several can share one |
| Slots of one token for small quotas | Not built. Issuers of v0.7 count other slots, so a day of both would give the quota twice. Large quotas would still lose their rest at a removal |
| A voucher once the account has been idle for a second | Built first. It cured the removal, and 4 of 24 accounts still stopped, since the pause came within that second |
| A voucher as the request ends, with copies at two peers (chosen) | None of those accounts stops |
| The same, and any holder claims a copy at once | Not built. The maker and a holder would often split the votes. Holders claim only when no slot is left and no peer that answers has credit |

The ledger decides who gets a voucher, so copies, old disks and repeated messages give nothing twice. An issuer of v0.7 reads a voucher's number as a slot beyond every quota, and gets nothing from it.

## What it costs

- A request that leaves part of a slot causes one more claim, at the account's next request. A batch of 64 takes five claims in place of four. A quota of 10 takes five in a day, in place of one.
- An issuer keeps one more map entry for such an account, and so do two peers. Copies travel in batches, at most every 10 ms.
- **A voucher waits while its shard is stopped.** Credit in memory did not, so an account with nothing else left can now be held back by a stop that comes after its first request. Each is drawn on a shard that votes when it is made.
  We took that trade because one sick issuer is promised to stop nothing, and a shard of five stops only with three machines.
- A break voids the copies, so the vouchers of an issuer that is gone by then are lost.
- Going back to v0.7 in the middle of a day loses that day's vouchers. So does removing an issuer and both holders of its copies.
  A stopping issuer cannot store them as credit for v0.7, since peers' copies would then pay a second time. It would have to win each first, at one claim for each account, and a removed issuer would then take the credit along.

## Small quotas beside a stopped shard: still open

With one shard of two stopped, half of the accounts with a quota of up to 16 get no token. The other shard cannot know whether their only slot has been won.
Two histories look the same to it: one in which the account has had nothing, and one in which it has had everything through the stopped shard. So any token that it gives can exceed the quota.

The only cure is to cut each small quota into parts that lie on different shards from the start. We worked through two forms, and built neither:

- New issuers first claim the old slot under an owner that they share, and then its parts. That keeps v0.7 out, but the first claim still lies on the stopped shard.
- They skip that claim while it cannot be made. An issuer of v0.7 may have won the slot earlier that day, so the account can get half a quota too much. Preventing that needs the log to name the first day on which no such issuer can run, and to forbid going back.
