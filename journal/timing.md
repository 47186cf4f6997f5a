# Testing our own arithmetic for timing

## The problem

Packages `ifma`, `token/modn`, `token/signer` and `hpke` handle an issuer's private key, a phone's blinding factors and every X25519 secret.
They were constant-time by construction and by review. Nothing had measured it.

## Method

`experiments/timing` follows dudect: each operation is timed on one fixed input and on random ones, in random order, and Welch's t above 10 is a leak.
It is a program and not a test, since its verdict depends on the machine. Two changes suit a shared machine: times are taken from their batch's median,
and outliers are clamped, not dropped. Three controls have leaks put in on purpose, and the program fails if it misses one.

## What it found

| Operation | \|t\| before | After |
|---|---|---|
| `modn.Add`, with IFMA or without | 129 to 210 | 0.6 to 1.1 |
| `modn.Mul`, without IFMA | 26 and 29 | 1.9 and 2.3 |

**The leak was in the one part that we had trusted a library for.** `bigmod`'s `SetOverflowingBytes` counts its operand's leading zeros in a loop. That suits
the hash that ECDSA gives it. We gave it the partial results of the Chinese remainder theorem, for messages that any account can choose, and a phone's blinding factors.
The difference was tens of nanoseconds, and the test of a whole signature, which takes 0.5 to 1.6 ms, could not see it. We made no attempt to recover a key.
`modn` now loads a reduced operand with `SetBytes`, and every secret one is reduced.

## After the fix

10 s an operation, one run of each build, on a busy AMD EPYC (Zen 5) guest:

| Greatest \|t\| | With IFMA | Without | No assembly |
|---|---|---|---|
| The three controls, least | 176 | 211 | 38 |
| `hpke`: key, point, ciphertext, key schedule | 1.8 | 1.9 | 2.1 |
| `modn` | 5.0, and 1.7 in a second run | 2.3 | 1.9 |
| `signer.Sign`: the message | 2.0 | 1.6 | 1.0 |
| `ifma`: the X25519 key, the exponent | 1.6 | | |

`signer/mont` came later. Its exponent gave 0.8, and a whole signature on it 2.0.

## Limits

- It sees time alone, on one processor. It says nothing of caches shared with an attacker, of power, or of any arm64 phone.
- The least difference that it would notice is in its last column: a few nanoseconds for `modn`, and microseconds for a whole signature.
- Deriving a token key is not constant-time, and is not tested. Signature checks handle only public values, and take variable time on purpose.

**A wrong guess:** the first control was `math/big`'s `Exp` with a small base, which we took for an obvious leak. It showed none in 9,700 calls.
A control that branched on one byte of an X25519 key, about 70 ns, was caught in one of three runs of 3 s. The control now branches on eight bytes.
