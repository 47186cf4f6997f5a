# What a phone fetches, and what it remembers

## The problem

A refetch, which is one view and one bundle, may cost 6 KB at 2,000 seats and 10 KB at 10,000, in the middle of a rollout too.
The bundle takes 2,076 bytes, of which 1,216 are the post-quantum key. Two token keys and three gateway keys take about 940, and
the two proofs up to 1,280 in a log of a million entries. Little is left for seats and signatures.

## Seats

Sizes are worked out from the encodings.

| Encoding | 2,000 seats | 10,000 | |
|---|---|---|---|
| A byte each for state and release | 4,000 | 20,000 | Over both limits |
| One byte | 2,000 | 10,000 | Over both |
| Runs | A few bytes to over 4,000 | | Small only while waves are contiguous, and the operator chooses that |
| DEFLATE | Near the entropy | | Many encodings of one value, and a decompressor before the checks |
| **A sorted palette, and a fixed-width index** | 0 to 750 | 0 to 3,750 | Three bits cover three releases in any mix |

Checkpoints travel in binary, with the same signatures as the note: 76 bytes a cosignature in place of about 130. A mirror sends
only a bare quorum, those nearest the median time, so one witness's wrong clock cannot leave a phone with four.

With seats in random states, every optional key listed and the longest proofs of a million entries (`TestRefetchSize`):

| Seats | Releases in service | View | With the padded bundle |
|---|---|---|---|
| 2,000 | 2 | 3,659 | 5,947 |
| 2,000 | 3 | 3,695 | 5,983 |
| 10,000 | 2 | 6,659 | 8,947 |
| 10,000 | 3 | 6,695 | 8,983 |

Bundle replies were first padded to 3,072 bytes, which broke the limit; they now take 2,288. The table leaves out HTTP
headers and 32 bytes of Oblivious HTTP. Each release that is never revoked adds 32 bytes for good, so old ones should be revoked.

## Stored state

A stored "verified" value would let anything that writes the phone's storage forge one. So the phone stores a `Memory`, which
vouches for nothing: it only makes the next check stricter, and `Resume` verifies it all again. Servers must follow manifests
that phones refuse, such as an empty fleet's, so they get another type, `Snapshot`, to which nothing can be sealed.

A manifest under the floor is refused but remembered. Otherwise a revocation that empties the fleet would leave the phone open
to the manifest before it, for ten more minutes.

## Key lifetimes

Checking only that a manifest's dates span an hour is no check: the operator can backdate each key. Requiring each key to start
after the last one's end strands a phone for good after one mistake. The rule chosen gives each key a deadline, no sooner than an
hour after the phone last saw its predecessor, by the witnesses' clocks. A breach is refused until the deadline, and then heals.

The first version made a longer `min_key_lifetime` impossible to publish, since the keys in use would have failed it. The
controller now lengthens their promises in the manifest that names the new root.

## Successors

The manifest lists the log index of every successor, so a relay that withholds one is caught by the count. The checkpoint is judged
under the newest root, since a phone that slept may know only retired keys. The price is that a root which the log does not yet
satisfy would stop every phone, so `trust-root publish` tries it against the current checkpoint first.

## At 10,000 seats

The aim is 6.5 KB for a view with its proofs. With seats in random states it has 7,411 bytes, since five states take three bits each. A real rollout has four: out, live and draining on the old release, and live on the new.
So we measured the planner's own manifests, with answers that take different times to finish. The largest view had 6,398 bytes, of which about 500 list the seats that restart (`plan.TestEveryViewOfARolloutOfTenThousandSeatsFits`).

The format is unchanged, and the slack is small. A fifth state adds 1,250 bytes, and a roster that has lost one seat in fifty adds 400. A denser encoding would be unreadable to released phones.
