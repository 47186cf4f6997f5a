# Thirteen signatures a question

## The problem

A device asks once in eleven minutes, so nearly every question needs a new view and a new bundle: the log's signature, five
cosignatures, the certificate, the quote, and five more cosignatures in the quote. At about 50 µs each, that was most of the phone's
millisecond.

All figures are from one core of a busy 32-vCPU AMD EPYC guest, with old and new run alternately.

## Options

| Option | Result |
|---|---|
| Skip what the device has verified before | Not built. After eleven minutes every cosignature is new, so it saves one signature of thirteen |
| Batch verification | Not built. It must decompress each R, and uses the cofactored equation, so it accepts signatures that other verifiers refuse |
| Check fewer cosignatures in the quote | Weakens a check |
| **Tables for the trust root's keys** | Twelve of the thirteen keys never change. With multiples of each stored, a verification is about 75 additions and no doubling |

It uses only the public operations of `filippo.io/edwards25519`, and the standard library's equation. A test compares verdicts on
keys and nonces of mixed order and on an unreduced S.

`go test ./internal/sign -bench Verify`, nine keys in turn, in µs:

| Window, in bits | Table for a key | Adding straight from the table | Copying the terms out first |
|---|---|---|---|
| None | | 51, 52 | 53, 67 |
| 4 | 82 KB | 26, 26 | 21, 21 |
| 5 | 131 KB | 26, 27 | 20, 20 |
| **6** | 220 KB | 26, 26 | 19, 19 |
| 7 | 379 KB | 25, 25 | 17, 18 |
| 8 | 655 KB | 24, 24 | 17, 25 |

We expected wider windows to win, and at first they gained nothing: each addition waited for its own cache miss. Copying the terms
out first lets the misses overlap. Six bits keep a phone's tables, with the base point's, under 3 MB.

A table takes 0.27 ms to build, so a key gets one at its eighth use. A process that asks once pays the plain price and no more.
Devices in one drill process share the tables, which depend on the trust root alone; each still checks every signature.

## Result

`go test ./internal/view -bench Question -cpu 1`: read the stored state, verify a view and a bundle, and encode the state. In µs:

| Seats | Before | After |
|---|---|---|
| 2,000 | 862, 870, 734 | 412, 287, 272 |
| 10,000 | 963, 771, 732 | 452, 337, 312 |

The machine's load fell during these runs, and the first pair shows it.

## The relay's side

A mirror keeps every hash of the log in memory, at 64 bytes an entry, so a proof needs no tile and the log's load does not depend
on phones. Encoded views are cached by the phone's tree size, in 1,024 slots with no lock.
`go test ./internal/mirror -bench View -cpu 1`, on a log of 100,000 entries, in µs a request without the HTTP server:

| Phones are behind by up to | No cache | Cache |
|---|---|---|
| 1 entry | 5.1, 6.6, 4.6 | 2.4, 1.0, 1.7 |
| 500 | 9.1, 11.8, 7.3 | 2.7, 2.1, 1.0 |
| 100,000 | 10.7, 16.4, 8.4 | 16.1, 12.2, 8.5 |

What is left on a hit is routing, the query and four headers. 60,000 views a second take about a tenth of one core.

## A second pass

With tables, signatures were still a quarter of a simulated phone's CPU.

| Option | Result |
|---|---|
| Remember the bundles that this device has verified | Not built. A device meets the same seat again only in a fleet as small as `short.json`'s. And a check that is quicker the second time would let a node recognise a device by a bundle made for it |
| Remember the log's signature over an unchanged checkpoint | Not built. It is one check of thirteen, and only while the process lives, since stored state vouches for nothing |
| **Affine table entries** | Seven multiplications an addition, in place of nine. Portable |
| **One inversion for a quorum** | Each signature keeps its own equation, so the accept set is unchanged. Portable |
| **One signature's 75 additions across eight IFMA lanes** | Ten vector additions, and three to add the lanes up. Servers and the drill only |
| The quote's signature on the X25519 ladder | Not built. It would save perhaps 23 µs of 47, with IFMA only, for a new argument about points of small order |

`go test ./internal/view -bench Question/2000 -cpu 1`, in µs, old and new in turn on busy cores:

| | `4bae77e` | `4805b7b` |
|---|---|---|
| With IFMA | 428, 455, 316 | 215, 149, 149 |
| Without (`GODEBUG=cpu.avx512ifma=off`) | 424, 522, 427 | 247, 239, 335 |

The first IFMA version arranged the entries into lanes in Go, and that took four times as long as the additions. It is now done in the kernel, after a prefetch.

The addition formula is now our own code, in Go and in assembly. Both are compared with the library for every digit in every place, and fuzzed against `crypto/ed25519`.
A table takes about twice as long to build, so a key gets one at its twelfth use. **An app that asks fewer than six questions in a process gains nothing from any of this.**

## The thirteenth

The quote's key is the seat's own, so it has no table, and it had come to cost nearly as much as the other twelve together. The ladder was refused above for its points of small order.
Edwards addition has no such exceptions, and the same formula doubles. So four IFMA lanes double the key while the other four add it to the sum, one bit a step, in two rounds of multiplication.
The equation and the encodings are the standard library's. Tests compare the two on points of small and mixed order and on unreduced keys, and a fuzzer on damaged signatures.

`go test ./internal/sign -bench 'Verify/(standard|lanes)'`, on busy cores: 60, 54 and 52 µs became 28, 27 and 26. It needs IFMA and the base point's table, so servers that verify often and the drill gain, and no phone does.
