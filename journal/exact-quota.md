# An exact quota

**Problem.** The ledger says yes once, and may say yes to nobody. That is right for a token, which is cheap to lose. A slot is up to 16 questions, and for a small account the whole day.

## Claims

| Option | Why not |
|---|---|
| Say yes again to the same request | A phone can repeat a request at several issuers. A trial gave 5,626 tokens on a quota of 2,000 |
| An owner for each issuer's tally | The tally must then remember every slot that it has credited. An owner for each claim is forgotten with the claim |
| Pairs of digest and owner in the journal | A new format for the journal and for copies, and no way back for a replica |
| Ask the replicas in a fixed order, so that votes cannot split | A replica that starts must copy its peers. If it finds two owners it cannot know which its disk had voted for, so the slot is still dead |
| One issuer buys each account's slots | Two do whenever they cannot reach each other |

So a vote is stored as further digests, which replicas copy as they do any others, and a replica says yes only if all votes that it knows of went to the owners named.
Letting its own vote overrule those of others is unsafe with an old disk. Split votes are left to the issuers: they pool the owners that have given up, and a yes to those shows that nobody won.

The stored credit is claimed like a slot, under an owner that only the new run knows. With a plain spend, one lost reply after a planned restart cost every account its credit. No second run can get a yes.

An owner travels as an entry of an epoch that closed in 1970. A replica of `dd575e06` therefore takes a claim for a plain spend, and servers can be upgraded in any order. Until all are, quota can be lost as before.

## Credit

Credit that is handed over in a reply is lost with it. Issuers now exchange the totals that each has sent to each other, and pass on what they know of the others'. That also gives the proof for a refusal: if all hold nothing and no total has changed, none is on its way.

## Costs

- A slot takes about 5 digests in the journal with three replicas and 7 with five, where it took 1, and 2 more in its voters' memory. With one slot for 16 tokens that is about a third more memory with three replicas, and over two fifths more with five. These are counted, not measured.
- Every request for tokens asks each other issuer of its region, and waits up to 50 ms for one that is silent. Before, only small quotas did.
- An issuer keeps 16 bytes and a map's overhead for each account of today and of yesterday, and some 200 for one with a partial slot or a transfer.
- The `credit` file has a second version. `dd575e06` passes it over, as after a crash.

## What is left

One case can give a slot twice, by reasoning alone. In a shard of five, a replica's vote on a claim survives only on the one peer that it does not copy after losing its disk. It then votes for an issuer of `dd575e06` on the same slot, copies that peer, and restarts.
The first claim must stay undecided all that while, and win the last two replicas before they copy the spend.
