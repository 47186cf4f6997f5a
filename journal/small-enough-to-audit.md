# Less of our own in the phone and the node

## The problem

The attested node linked 10,157 lines of our Go and 4,589 of assembly, and seven outside modules. Our own HPKE decided every question's secrecy.
Most of that was written to spare the load generator, and several replacements for the runtime had never been timed alone.

## Cryptography

One core of a busy 32-core machine, three runs, in µs. The ranges are wide for that reason.

| Change | Lines | Before | After |
|---|---|---|---|
| Inner layer on `crypto/hpke`: the node | −287, and circl | 51 to 62 | 175 to 177 |
| The same: the phone | | 79 to 131 | 238 to 240 |
| Outer layer on `crypto/hpke`: the phone, for each request | | 48 to 55 | 120 to 183 |
| The same: the gateway, with the ladder as its key's `ECDH` | | 29 to 37 | 38 to 63, or 58 to 77 without the ladder |
| A phone blinds and finalizes a token with `bigmod` alone | | 33 | 129 |
| Edwards kernels deleted | −3,318 of assembly, −275 of Go | Unused | |
| `mont`'s assembly deleted: a token on an issuer without IFMA | −2,788 of assembly, −141 of Go | 500 to 550 | 1,080 to 1,250; `bigmod` takes 2,150 to 2,330 |

No real phone has IFMA, so a phone's figures before were the drill's. The old HPKE is `experiments/hpke`.
Deleting `mont`'s assembly was a mistake, and it is [back](half-scale.md#on-one-machine). With the ladder and the IFMA kernels that is 4,059 lines of assembly, tested against the standard library. Only gateways and issuers opt in to them.

## Each replacement by itself

`experiments/pacing`, 12 nodes at 30 questions a second and one gateway, on 8 virtual cores. Each variant ran twice, side by side with the shipped code.
The bar is a tenth of the role's CPU, or a visible part of the p99. None of these moved the p99 beyond its noise.

| Piece | µs an answer with it | Without | Verdict |
|---|---|---|---|
| Governor of processors: gateway | 744, 674 | 1,044, 928 | **Kept**: 28% |
| The same: a node with 8 processors | 946, 861 | 1,146, 1,047 | **Kept**: 18% |
| An exact timer for the node's ticks | 1,022, 887 | 1,157, 1,009 | **Kept**: 12%, as 60 lines in the node. `alarm` moved to the test kit |
| IFMA at the gateway | 779, 661 | 885, 767 | **Kept**: 12 to 14% |
| Heap ballast: node | 1,017, 989 | 1,039, 1,006 | Deleted: 2% |
| The same: gateway | 799, 787 | 807, 791 | Deleted: 1% |
| `stack`, a pool of grown stacks: node | 981, 958 | 1,000, 983 | Deleted: 2% |

## What the node links

| | Own Go | Assembly | Outside modules |
|---|---|---|---|
| `65151fa` | 10,157 | 4,589 | 7 |
| Now | 11,620 | 0 | 3: x/sys, x/crypto's `cryptobyte`, and a JSON tokenizer |
| of which the check of what may reach a model (`wire/chat`, `wire/photo`) | 2,720 | | |
| of which the engines | 1,080 | | |
| of which the rest | 7,820 | | |

Gone are every package that verifies a view (3,760 lines), the relay's HTTP adapter, the certificate authority, circl and x/text. A test holds that.
**The aim of 7,000 lines is missed.** It was set before the node had to resume answers and store parts (about 1,300 lines more) and to rebuild each request from an
allow-list. What remains is either on the path of a question or is TLS, configuration and launching. Only `durable` and `dial`, about 220 lines, are there without need.
