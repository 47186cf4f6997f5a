# How phones and gateways get past a lost token key

**Problem.** A ledger that trusts no disk loses a shard's open tokens whenever a quorum loses its memory together. The cure is a new token key. But phones refuse a key that comes within an hour of the last, since a brief key marks the few who saw it, and each change uses up a day of their reserve.
So at `3c689641` a shard that lost its spends in a key's first hour stopped every question until that hour ended. With a shard of two stopped, one question in eight waited out its deadline, and phones paid redraws to leave a sound region.

## The bound on keys

| Option | Result |
|---|---|
| Rotate early, in the main field | In a prototype, every phone of `3c689641` refused all views with `short-lived-key`, though only one shard of five had broken |
| A shorter `min_key_lifetime` | An operator could use up a reserve of 14 days in 14 lifetimes, and then time every question against its account |
| Tags in the nonce, so that one key has several epochs | Needs the same bound, and spare tokens for each tag. Not built |
| **A stand-in in an extension, and a debt in the phone** | Chosen. Old phones do not see it. New ones follow three at once, and one an hour in the long run |

The prototype charged the debt for a change of key. It now also charges a change of epoch under the same key: the wallet drops reserves by epoch, so an operator could otherwise have emptied one for nothing. That hole was in `3c689641` too.
`view.TestNoOrderOfStandInsAndRotations…` mixes such moves at random for 12 hours.

A stand-in may last a second, so its tokens must not outlive it. The wallet keeps them flagged as reserve, which it already drops once their key has passed. The prototype set that flag only when it next counted the wallet.
A batch bought in the background then stayed unflagged, and could leave under the next manifest. The flag is now set at the purchase.

Writing version 4 of the stored view only after a stand-in was considered, and fails: the debt cannot be derived from the main key's deadline, which the controller keeps renewing.

## What a question does

It has four tokens. With a shard down, each try is an even chance, and a new key is due within 20 s.

| Option | Result |
|---|---|
| Keep the third token until the deadline, as `3c689641` did | One in eight fails, and never takes the fourth |
| Take the fourth at once | One in sixteen fails, by calculation, with nothing left for the new key |
| **Keep the fourth for the new key, or for the last 3 s** | Chosen |

- A first draft also kept the fourth token that long after `token-expired`. A restored wallet then had no time left for its visit to an issuer, which `TestRefusalsRenewAWalletSeldom` showed. A gateway says that only once the key is logged, so the wait is now 4 s.
- The fourth token came from an issuer whenever three had expired, with up to 4 s of pauses, though the reserve had one. It no longer does.
- With several regions a manifest's main field lists no shards, so phones took every region for one shard, and never tried a second token there. They now do.

## Outages and the steering alarm

Behind one proxy, 150 of 157 failures in an outage of the ledger said `steering-suspected`. Believing a gateway's `ledger-unavailable` would end that, and would let any gateway steer unnoticed. So the word still counts for nothing after a draw.
Instead a device that has cause asks before it draws, as it does in a shortage of nodes, and fails there.

- The first draft added a field by which a gateway said that no shard votes. It was never sent: relays refuse questions themselves when every gateway lacks the ledger. Their 503 is a signal now, and so is [a gateway's own word](bugs/outage-called-steering.md).
- Holding a wary device at any failure of that request kept a hostile relay from ever raising the alarm, and three tests of it failed. It now goes on to draw unless the failure is that 503.
- Questions that already held a seat still counted, and since unnamed chats keep a seat for a day, that was most of a proxy's. Twenty users of one client asked twice a second through an outage of a minute, on the simulated fleet.
  With the ledger down, 56 of 63 failures of open chats said `steering-suspected`, and 56 of 65 of unnamed ones. With issuers that refused connections, 40 of 48 and 35 of 42 did. With silent issuers none did, since no relay had been asked.
  Such a question now asks for room too before it names its seat, once the device has cause, and does not count if it ends there or without a token. Then none of about 55 failures said so, in each case: `fleet.TestAnOutageOfTheLedgerOrTheIssuersBlamesNeitherSteeringNorTheSignal`.
- That gives servers nothing new. A request for room names no seat, and every draw that they see and fail still counts. A silent relay or issuer could always end a turn uncounted.
  The questions that name their seats before the first refusal must count, since the phone sees the same from a gateway that fails them for those seats.

One question had ended `offline` as the issuers came back, and could not be repeated. One way to that is a token that comes just before the deadline, and a relay that is then slow. A test shows it, and it is now `unavailable`. Whether it was that question's way is not known.

## What a break costs

A fleet of real processes had two shards of three and six nodes. 100 new phones asked 10 streamed questions a second for 40 s, and went on for 45 s after the fault. Every replica was killed for 2 s, or two of one shard for good.
Each row is one run, on four cores that other work shared. The times count from the replicas' start, and the keys were in their first hour.

| Fault | Release | Failed | First answer | Longest wait | Requests to issuers; tokens signed, in 45 s |
|---|---|---|---|---|---|
| None | `3c689641` | 0 of 469 | | 0.1 s | 66; 796 |
| | This | 0 of 489 | | 0.1 s | 63; 848 |
| All killed, sound disks | `3c689641` | 0 of 471 | 0.6 s | 4.2 s | 77; 1,000 |
| | This | 0 of 457 | 2.4 s | 6.6 s | 167; 1,582 |
| All killed, empty disks | `3c689641` | 475 of 476 | None | | 227; 3,024 |
| | This | 0 of 429 | 2.3 s | 7.3 s | 174; 1,760 |
| One shard stays stopped | `3c689641` | 49 of 468 | | 36 s | 156; 962 |
| | This | 0 of 452 | | 13.7 s | 248; 1,140 |

No answer was wrong, and no phone paid a redraw. So with sound disks the new ledger costs about 2 s more, and the phones' tokens. Some questions still waited over a second 42 s after a break. Which ones was not traced.

**The issuers' load.** Measured: a break cost each of these devices 1.1 more requests and 7 to 9 more tokens, since each buys one batch soon after its first question under the new key. These devices were new, with batches of 8. A busy one's has up to 64.

Calculated, and not run: at 60,000 questions a second, nearly every question just after a break is its device's first. That makes up to 66,000 more requests and 500,000 more tokens a second, against 66,000 tokens in all on a usual evening.
At 14,000 tokens a second a core that is 36 cores before any handshake, where the [sizing](../docs/performance.md#sizing) has 36 with 9 busy. So issuers will shed refills after a break at the peak, until most active devices have had a batch.
Each phone has at least two questions from its reserve meanwhile, and a third waits for an issuer. The drill does not show this surge: its pool buys only what its questions use.

## The fault workloads

The drill's pool now holds 15 s of tokens under the next key, and lends each phone one. Its first version had a bug: a phone that was lent nothing else was refused an account, and waited out its deadline with no draw.
`overlapping-faults.json` failed twice before that was found, on cores that it shared with another drill. After the fix it passed, as did `surge.json` and `faults-in-overload.json` with `--probes 0.1`. `faults.json` and `sick-machines.json` had passed before it.
`wrong-disks.json` kept every promise and row, but its generator shed 15 of 16,727 questions on four cores, as the whole cluster restarted. The drill counts that as a failure. An earlier run of it, and one of `surge.json` without `--probes`, had shed hundreds and missed a row.
Alone on those cores, and with the [last fix of the phone](lives-in-the-log.md), `wrong-disks.json` passed with no question lost.
