# Issuers beside a stopped shard, a break and a silent peer

## A stopped shard

**Problem.** With one shard of two down, an account with a quota of 20,000 got about 2,700 tokens and then none. An issuer keeps at most 64 undecided claims for an account, and counted those that it had sent to nobody.

| Option | Why not |
|---|---|
| Raise the bound | A slow ledger could then put a whole quota into one issuer's memory, where a crash loses it |
| Keep unsent claims, and do not count them | In an outage of the whole ledger, each account that asks would hold up to 125 claims, in a table that has no bound |
| Walk through all slots again | Each lap meets the slots that were won, and the proof for a refusal needs one clean lap |

So the walk keeps the bare numbers, in the bounded table of tallies, and tries them last. A request also gave up after two failed tries, of which the first was always an old claim on the stopped shard. A try that reached no replica now costs almost nothing, and a request makes up to 24.

**Small quotas still wait.** A quota of up to 16 is one slot, so with one shard of two stopped, half of such accounts get nothing. Only that shard knows whether the slot was used: the others see the same whether it was or not, so they must refuse in both cases or exceed the quota in one.
Smaller slots would narrow this, and not end it. With slots of one token, an account with a quota of 10 would have about half of it, and one in 1,024 nothing. But each token would then cost a claim, and issuers of `3c689641` would count the same day in other slots. That was not built.

## A break

A phone holds at most two batches, and loses them with their key. So each forced change of key adds two batches to the day's quota. The issuers treat that as a move to a higher class, which they already did exactly.
The allowance is for an account, so one with several full devices can still lose some questions. A batch is an eighth of the quota and a phone holds at most 128 tokens, so the default quota's allowance covers about four of the busiest.

## A repeat that no peer heard of

**Problem.** Issuers recognised a repeated request only by asking one another. If the one that signed was cut off, the repeat was charged again.

| Option | Why not |
|---|---|
| Claim the slots under the request's hash | An earlier trial gave 5,626 tokens on a quota of 2,000 |
| Read a receipt before charging | The ledger has no read, and a claim in its place spoils the receipt. The reader would also have to guess how many tokens were signed |
| Charge, claim a receipt, and undo the charge if that is refused | Three issuers that split the votes are all refused, so a client that asks all at once gets tokens for nothing |
| Undo it only if no replica said yes | Issuers ask different quorums, so most true repeats win one vote |
| **The winner of the receipt claims a second value, which the others probe** | Chosen. Only an issuer that keeps its charge can make the probe fail |

This costs two claims, and only while some peer is silent. It charges first, so it does not help at the very end of a quota, or if the second issuer crashes within a second.

## Tokens that are lost, and stay so

- **A cut upload.** The gateway spent the token once 64 KiB had come. A phone's largest whole message is 83,933 bytes, so the gateway now waits for 96 KiB. Only other clients send longer ones with a token.
- **Three copies that each win one vote.** Having only repeated messages ask the replicas in a fixed order would end most of these. But those are the messages of questions that are already late, and in an [earlier trial](lost-data-that-stays.md#tokens-and-quota) a fixed order failed 38 of 200 spends beside one paused replica. It was not built: the loss is one token, and no answer.

## Older issuers

The credit that `dd575e06` handed over in a reply is gone, and such a peer is refused with a line in the log. Queries now ask for credit only in the field that `3c689641` uses for repeats, which older issuers pass over. So one that still runs gives up no credit that nobody would take.
