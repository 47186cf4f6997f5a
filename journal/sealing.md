# The sealed layers

## One shape for every layer

A question passes through four encodings, and at peak a quarter of a million answers are trickling back through them. As readers and
writers, each stream would hold a goroutine and a buffer for each layer. So every layer, in both directions, is one function:
`Append(dst, src, end)`. It takes input cut anywhere, never blocks, and allocates nothing for a chunk. Blocking code wraps it in the
one `stream.Reader`. One test helper checks, for every parser, that the verdict does not depend on where the input is cut.

The envelope reuses chunked OHTTP's framing, so truncation and reordering are handled in one place. It takes its keys from HPKE's
exporter, and a response adds a nonce of the node's, so that refusing a replay reuses no key.

## Padding

| Option | Why not |
|---|---|
| Powers of two | Up to double the upload for a photo |
| Padmé | At most 12%, but a size class every 32 to 256 bytes at the length of a typed question, which is where lengths tell most |
| **Doubling up to 8 KiB, then four steps a doubling** | Chosen: four classes for text, under 25% for photos, 53 in all |

An answer's flushes never shrink, up to 4 KiB, so their sizes form a rising staircase and not a trace of its words. Its duration
still shows: hiding that would hold a stream open after its answer.

## Cost

Setting up HPKE was nearly all of the cost. Microseconds on one core of an AMD EPYC (Zen 5), over three runs in turn on a busy
machine (`BenchmarkExchange`, `BenchmarkSetup`, and `BenchmarkX25519` in `experiments/tokens`):

| | Standard library | Ours, portable | Ours, with IFMA |
|---|---|---|---|
| X25519 alone (circl: 26 to 38) | 40 to 59 | the same | 14 to 17 |
| Receive, X25519 | 45 to 65 | 39 to 48 | 16 to 17 |
| Receive, MLKEM768-X25519 | 102 to 199 | 52 to 101 | 29 to 30 |
| Send, MLKEM768-X25519 | 147 to 234 | 98 to 180 | 52 to 56 |
| Gateway: open 3.7 KB, seal 2.1 KB | 56 to 72 | | 24 to 28 |
| Node: open 1 KB, seal 1 KB | 109 to 152 | | 34 to 36 |
| Phone: outer layer; inner layer | 95 to 115; 151 to 215 | | 39 to 49; 57 to 67 |

A gateway's exchange went from 147 allocations to 12. crypto/hpke lets a recipient bring its own X25519 and ML-KEM, but not a sender,
and it allocates for every step of the key schedule and every chunk. So `internal/hpke` does the key schedule itself, on the standard
hashes and circl's ML-KEM, and is fuzzed against crypto/hpke.

Batching eight X25519 calls would make questions wait for each other. The lanes share one call instead, whose time is then the
number of multiplications in a row. The usual ladder step has three. Carrying `u·x3` and `u·z3` in two spare lanes makes it two.
A sender's two multiplications share one inversion.

Phones have no IFMA. They first used the standard library, which runs a ladder for the public key too. Now that comes from `edwards25519`'s table for the base point,
and the secret from circl's ladder, which took 35 µs against 59, or 58 against 72 with no assembly (one run each, on a busy machine).
IFMA tables for the base point and the gateway's key would save about a tenth of a simulated phone's CPU on short questions. They were not built:
they would be more secret-dependent code of our own, and no real phone would run it.

## Mistakes

- An AEAD that must grow its output leaves no spare room, so appending chunk after chunk was quadratic: a test of the 32 MiB limit
  took 10 s, and now takes under one.
- The envelope's size hid a request's length, but the outer chunks followed the writer's calls, and all the padding came in the last
  call. The relay could have seen where it began. Outer request chunks are now always full. The timing of an upload can still hint
  at it, if the app supplies the question more slowly than the network takes it.
