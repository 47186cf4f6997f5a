# Four signatures at a time without IFMA

## The problem

On a processor without AVX-512 IFMA the issuer took about 1,050 µs an answer, as much as a node, and was the largest cost in `surge.json`.
The [scalar assembly](tokens.md#without-ifma) was near its limit of one multiplication a cycle. But a batch is a row of independent
exponentiations, and every x86 server has AVX2, which does eight multiplications of 32 bits a cycle.

## What ships

`signer/mont` has a kernel with four lanes and 25 limbs of 29 bits, the longest for which a column's 50 products fit in 64 bits. It works modulo a multiple
of the prime that is −1 modulo 2^29. That costs one limb, and leaves one multiplication in each step of the reduction's chain where there were three.
The result need not be reduced, since recombining multiplies it by a number that is 0 modulo the other primes.

The IFMA, AVX2 and portable kernels now share one exponentiation, which had been written twice. The scalar assembly is deleted. One token alone costs as much as four, and phones ask in eights.

A busy Zen 5 guest, with IFMA hidden by `GODEBUG=cpu.avx512dq=off`. **No processor that really lacks IFMA ran these.**

| | Scalar assembly | AVX2 |
|---|---|---|
| Signing and checking, µs a token | 511, 516 | 293, 279 |
| The issuer in `surge.json`, side by side, µs an answer (with its [fewer probes](roofline.md#what-each-change-gains)) | 2,400 | 1,543 |

With IFMA a token takes 67 to 74 µs, as before. `experiments/timing` found no dependence on the exponent in any kernel (\|t\| of 0.6 to 1.7, with the controls at 162 or more).

## An eighth fewer instructions

A core that is shared with another thread is bound by the count of instructions, so a later pass cut that. [The generator](../internal/operator/signer/mont/_gen/main.go) has the algebra.

| Change | By its count |
|---|---|
| 24 limbs in place of 25. The reduction's last step uses the prime itself, so the result is as short as that | 5% of a square |
| The other steps pair their products, as in Karatsuba's method. One factor is a constant, so three instructions do for four | 8% |
| One blend picks from the table, in place of two instructions | 3% of an exponentiation. No gain showed in its time |
| The three powers are joined by one short reduction, in place of three modular multiplications | Timed in two profiles: 6% of a signature became under 2% |

On a busy Zen 5 guest with IFMA hidden, 72 short runs of each in turn gave a token's median as 196 µs before and 166 after, and the least as 176 and 150. The last two changes alone were lost in that noise.
Blocks of 4 to 11 columns were within 6% of each other. `experiments/timing` gave \|t\| of 0.5 for the exponent and 0.8 for the message, with the controls at 66 or more.

We worked out, and did not build, a kernel on floating-point FMA. With 14 limbs of 49 bits it would save a third, but has no bit to spare, and with 15 it saves little.

## Tried, and left

| | Gain | Why not |
|---|---|---|
| Interleaving one block's carry chain with the next block's products | 4 to 18% of the kernel in four pairs, 8% at the median | The generator would need a scheduler |
| The check of each signature in lanes too | At most 11% of an issuer | It needs a second kernel, for 2,048 bits. Checking modulo each prime would miss a damaged prime |
| CIRCL's X25519 for gateways without IFMA | 27 µs against 52, twice an answer: about 6% of a gateway | A module more, for less than the bar of a tenth |

## A wrong guess

We expected three times the speed, and got 1.8. A square takes 215 ns for 925 products, of which about 50 ns is the carry chain, and recombining and checking did not shrink.
