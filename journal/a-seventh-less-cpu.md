# A seventh less CPU than `3c689641`

## The problem

The aim was 0.85 of `3c689641`'s CPU an answer on `peak.json`, with no longer wait. [A ledger that does not sync](ledger-lives.md) saved 200 µs of 3,600, yet the total had hardly moved.

**The aim is missed.** An answer costs about what it did. Relay, node and gateway take three quarters of it, and none of them got cheaper.

## The result

The two commits played `python3 experiments/cpu/cuts.py peak:2400:80:25` in turn, on a 32-vCPU EPYC guest. CPU is in µs an answer, and waits are p99s in ms. No promise broke.

| Commit | Stolen, % | Relay | Node | Gateway | Issuer | Ledger | All | Warm | Chunk | Control |
|---|---|---|---|---|---|---|---|---|---|---|
| `3c689641` | 18.5 | 1,358 | 1,095 | 699 | 615 | 344 | 4,221 | 1,841 | 196 | 71 |
| | 32.5, and the generator shed 472 questions | 1,403 | 1,223 | 661 | 746 | 288 | 4,462 | 4,198 | 212 | 48 |
| | 12.0 | 1,219 | 1,074 | 679 | 609 | 387 | 4,066 | 39 | 38 | 13 |
| `861a362a` | 0.2 | 1,147 | 949 | 620 | 589 | 202 | 3,627 | 19 | 25 | 6 |
| | 19.7 | 1,313 | 1,206 | 680 | 680 | 222 | 4,260 | 106 | 62 | 19 |
| | 6.2 | 1,233 | 1,080 | 682 | 626 | 216 | 3,972 | 22 | 34 | 9 |

**The medians give 0.94, and that flatters the newer commit,** since the host stole more during the older one's runs. The two runs that lost about as much give 1.01.
So do the profiled runs below, with 3,956 and 4,014 µs and under 2% stolen. Their warm p99s were 21.5 and 22.0 ms.

## How it was profiled

As root, with Debian's `linux-perf`, on a quiet 32-vCPU EPYC guest that signs with the AVX2 kernel:

    python3 experiments/cpu/stacks.py bin peak:2400:80:15 stacks && python3 experiments/cpu/stacks.py top stacks/relay

The profiled runs were a tenth dearer than others, so compare the profile's figures only with each other. Each commit was profiled once.
A profile at 80 questions a second on one core showed little, since waking and the roles' idle work swamp the rest.

## What had eaten the ledger's gain

| Role | µs an answer | Cause | Now |
|---|---|---|---|
| Issuer | 75 to 95 | A stock client's request [makes four calls to other issuers](keepers.md#what-it-gains), and made two | Sessions in place of HTTP/2 win back 50 to 70, by themselves |
| Log and platforms | About 30 | Every replica hears every heartbeat and report. The log's threads wake for each, which is 15 of it | Kept. It is what lets a new leader know the fleet at once, and it does not grow with the questions |
| Gateway | Under 3 | Admission looked at each link's backlog by an ordinary system call, which wakes the runtime's monitor thread | A raw call. That thread took 7 ms a second in three nearly idle gateways. The gain was not timed |
| Relay and node | Up to 55 and 85 | No new function shows in either. The same code took 0 and 40 more in another run, in which the host stole less | Not traced further |

## Where it goes now

| Role | All | Its parts, in µs an answer |
|---|---|---|
| Relay | 1,191 | Sending datagrams 208, and reading them 90. TLS handshakes 163, and accepting connections 55. Building packets 80. Fetching cold connections 60. Writes to gateways 83. Sleeping and waking 85 |
| Node, with the drill's engine | 1,187 | Opening the envelope 310, of which ML-KEM is 135 and X25519 86. The wheel's ticks 265, a third of them in the kernel. The first output 90. Sleeping and waking 91. The engine's inference and notes 151, which the drill takes off |
| Gateway | 632 | TCP writes 151. Two X25519 106. The token's check 41. The ticks, without their writes, 90 |
| Issuer | 602 | The exponentiations 317, the check of each signature 35, and joining its parts 20. Calls between issuers 90 |
| Ledger | 193 | Replies to gateways 60. Sleeping and waking 38 |
| Log and platforms | 105 | |

Allocation is 63 of the relay, 80 of the node and 17 of the gateway, spread over all of these. Page faults are 16 of the node, and nothing in the relay or the gateway.

## What would be next

None of these was built. To reach 0.85 nearly all are needed.

| Change | µs an answer | Price |
|---|---|---|
| CIRCL's ML-KEM and X25519 in the node, through `hpke.NewHybridPrivateKey` | About 140, scaled from a benchmark on a busy core with IFMA: 14 to 16 µs against 69 and up, and 30 against 41 and up | The attested node would link 8,300 more lines, 3,500 of them assembly, and each must be audited. `imports_test.go` forbids it, and we did not think 4% worth that |
| One oblivious request for a question, where there are two | 200, [an earlier guess](where-the-cpu-goes.md#next-steps) | A change of protocol, which must still hide the seat |
| No allocation for a chunk or a request | At most 160, which is all of it | Much work on a flat profile |
| A stock client's count rides on the next call between issuers | About 45 | A crash could lose the last counts. Phones' requests gain nothing |
| `UDP_GRO` on the relay's sockets | About 20, a guess, for photos | Buffers of 64 KB, and the steering of hellos must be checked |
| Check a signature modulo each prime, in the AVX2 lanes | About 25, by its count of products | Rejected: a check that shares the signer's primes and tables can share their fault, which gives the key away |
