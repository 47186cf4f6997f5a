# Taking the choice of software and machines from the operator

## The problem

A phone checked only that a seat ran what the manifest gave it, and the operator writes the manifest. With no seat of its own, an operator
read 50 of 50 questions by lending each drawn seat to a release that nobody had approved. The floor was a number in the trust root, so a fleet
that grew from 12 seats to 2,000 kept a floor of 8, and 3 seats then read 37% of a victim's questions.

Both need somebody other than the operator to sign. The app team already held offline keys with a threshold, for trust roots.

## Where the approval goes

| Option | Cost | Why not |
|---|---|---|
| In the trust root, as a successor | None in a view | A root is 3 KB, and a phone follows every version in order. A release a week would leave a phone that slept a year with 150 KB to fetch |
| An entry of its own, which the manifest names | The entry and a second inclusion proof, up to 608 bytes more | Released monitors stop at an unknown kind of entry. Released relays would not serve it, and a view of version 1 has no room for it |
| **Whole, in the manifest's extensions** | 225 to 530 bytes in every manifest | The log holds many copies |

The third needed no change to relays, mirrors or the log, and released phones skip it. The sizes of the first two are computed.

## Making it fit

A refetch may take 6,500 bytes, and in the worst case took 5,947 before: 2,000 seats in mid-rollout, with the longest proofs of a log of a million entries.

| Choice | Saves |
|---|---|
| A signature carries 2 bytes of its key, not 32. They only say which key to try | 60 bytes |
| A roster is run lengths, or a bitmap if that is shorter | 247 bytes for a roster with no holes. With a hole in every eight seats, runs alone would take 500 and the bitmap takes 250 |

On that worst roster a refetch took 6,424 bytes with two approved releases, and 6,492 with three. The key plan, which came later, adds up to 125, and so
takes the worst case over the budget. With the plan, and a hole in every fifty seats, `go test ./internal/verify/view -run RefetchSize -v` gives 6,379 and 6,447.
Naming approved releases by their place in the manifest's list would save 31 bytes each. We left that out, to keep the signed bytes and the sent bytes the same.

## A manifest with no approval

Phones refuse it. We considered accepting one until a phone has seen its first approval, which would have let apps update in any order. But
then the operator strips the approval for a new phone, and has its attack back. So a fleet logs an approval before the new app ships.

Platforms take the other choice under an old trust root, since servers are upgraded one at a time, and a platform that launched nothing would stop
the fleet. They are strict once they have seen an approval, and from the start under a new root. Their check protects only the sealed keys.

Receipts from before approvals must still verify. They are judged by the old rules, in a function that returns nothing that can be sealed to.

## Telling a relay of a withdrawal

A chat's later turn names its view, and the relay forwards it only if nothing was withdrawn since.

| Option | Why not |
|---|---|
| The relay compares each manifest with the last | A retired seat looks like any other that is out, and a relay may skip manifests or restart |
| The phone names a hash of the releases and the roster | Publishing a release changes it too, and costs every open chat a round trip |
| **The manifest holds the index of the last withdrawal** | It is the operator's word |

That word is enough: an operator that would lie about it could as well not revoke.

## A failed proof is no fork

One flipped bit in a consistency proof made a phone accuse an honest log, and filled its one slot for evidence. Our first thought was that only two
roots at one size can prove a fork. But a proof that leads to the new root also gives the root of the old prefix, and if that differs from the phone's, the
log has forked. `Tree.Contradicts` checks this. It cannot when the old size is a power of two, since proofs then leave that root out.

## The standard library's Ed25519

[verification-cost](verification-cost.md) gave each trusted key a table, and checked signatures with our own formulas and assembly. That code decided what a phone
trusts, and mostly served the load generator, whose phones share one process. A real phone asks too seldom to pay a table off.

| | Before | After |
|---|---|---|
| Lines in package `sign`, less tests | 429 | 69 |
| Assembly that verification links | All of `ifma` | None |
| A stored view, a new view and a bundle, at 2,000 seats | 165, 187, 195 µs | 1,286, 1,361, 1,012 µs |
| Signatures in that | 13 | 15 |

Those are three alternating runs of `go test ./internal/verify/view -bench Question/2000 -cpu 1`, on a 32-vCPU AMD EPYC guest with a load average over 35. One `ed25519.Verify`
took 70 to 83 µs in the same runs. So the approval's two signatures are about 150 µs of the rise, and the lost tables the rest. A running client checks an
approval's signatures once. Relays, gateways, issuers, ledgers and platforms built no tables before, and lose nothing.
