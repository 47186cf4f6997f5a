# Making blind RSA cheap

## The problem

With circl's signer a token cost 3 to 6 ms of the issuer's CPU, and the goal for the whole fabric is about 0.5 ms an
answer. The default had to stay a token that a stock RFC 9578 client can use.

## Options

Microseconds a token on one core of an AMD EPYC (Zen 5), in batches of 16 or 32. Each was run three times in turn with the
others, on a machine that was busy with other work, and the range holds all three. The rows come from `BenchmarkTokens` in
`experiments/tokens` and `BenchmarkSign` in `internal/token/signer`.

| Design | Issuer | Gateway | Phone |
|---|---|---|---|
| Blind RSA, circl | 2,946 to 5,753 | 39 to 71 | 125 to 222 |
| Two primes, CRT on bigmod | 873 to 1,307 | | |
| Three primes, CRT on bigmod | 983 to 1,533 | | |
| Two primes, eight lanes of AVX-512 IFMA | 88 to 109 | | |
| Three primes, eight lanes of IFMA: **ships** | 53 to 67 | 7.3 to 8.8 | 22 to 24 |
| Batched VOPRF on ristretto255, one proof a batch | 65 to 99 | 56 to 91 | 186 to 241 |

Every RSA row includes a check of each signature against the public key. The two-prime kernel is the same code with 20
limbs, in the history of `internal/ifma`.

On servers with IFMA, RSA now costs half of what the VOPRF does (about 65 against 140 µs, issue and spend together), and it keeps the
private key off the gateways. Without IFMA the VOPRF would be two or three times cheaper, so **issuers should run on Ice Lake, Zen 4 or
later**. The VOPRF here is scalar code; lanes would speed it up too, but not its cost at the gateway, where there is no batch.

## What made the difference

- **A lane a signature.** A batch is a row of independent exponentiations under one key. Eight go side by side, with no shuffles
  and no carries between lanes. One token costs as much as eight (440 µs for a whole request), so phones ask in eights.
- **Three primes.** The work is cubic in a prime's size, and the public key does not show how many there are. Three is the accepted
  limit at 2,048 bits (OpenSSL's too), though FIPS 186 allows only two. The key guards quota, not anyone's privacy. Four would
  halve the cost again, and we did not take it: 512-bit primes are easier to find than the modulus is to factor.
- **A second kernel for one number.** A gateway has one token at a time and cannot wait for a batch, so the limbs of a single
  number run across five vectors. The public operation takes 5.6 µs, and also serves the issuer's check and the phone's blinding.
- **One inversion a batch** at the phone, of the product of all blinding factors and messages. It also proves each coprime to the
  modulus, as RFC 9474 demands.

## Without IFMA

On such a processor the issuer was 60% of the fabric's CPU on short questions, since bigmod has no fast path for 683 bits. `token/signer/mont` has a
fixed size and twelve limbs of 60 bits, so a column of products needs no carry out. On the Zen 5 core, busy with other work, for one prime's exponentiation:

| Kernel | µs, each run |
|---|---|
| Go, unrolled, with a helper for each product | 499, 548, 562: the compiler stops inlining in a large function |
| Go, unrolled, with none | 172, 204, 224: about ten instructions a product, most of them spills |
| Go, in loops: **ships on arm64** | 219, 288, 312 |
| Generated amd64 assembly, four instructions a product: **ships** | 115, 118, 119 |

A whole token takes 358 to 362 µs, where bigmod took 1,080 to 1,691. In drills on a Zen 3 machine the issuer went from about 1,900 µs an answer to 741.
The kernel is fuzzed against math/big, and has no branch or address that depends on data. `experiments/timing` covers it. It has not been run on arm64.

## Wrong guesses

- We expected three primes to halve the portable path too. It gained nothing: bigmod has unrolled assembly for 1,024 bits and none
  for 683.
- The lanes' work did halve, but the whole fell only by 40%, since recombining and checking cost about 12 µs either way.
- Signing is now half of an issuer's CPU. In a drill of short questions with batches of 16, on the same busy machine, issuers used
  156 µs an answer, and the rest was each request's own cost: sockets, scheduling, the JWT and the ledger. Larger batches are the
  lever that is left.

## Why we trust it

The kernels have no branch or address that depends on data, and the table look-up reads every entry. That is by construction, and
no timing test was run. They are fuzzed against math/big, with inputs made of long runs of ones and zeros. The signer reproduces
RFC 9578's vectors (on bigmod, as those keys have two primes), and privacypass-ts verifies the tokens of a running
cluster. A wrong signature cannot leave, whatever its cause. Deriving a key uses math/big, once, and is not constant-time.
