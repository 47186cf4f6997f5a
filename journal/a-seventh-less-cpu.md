# A seventh less CPU than `3c689641`

## The problem

The aim was 0.85 of `3c689641`'s CPU an answer on `peak.json`, with no longer wait. [A ledger that does not sync](ledger-lives.md) saved 200 µs of 3,600, yet the total had hardly moved.

**The aim is missed: an answer takes about 0.95.** Relay, node and gateway are three quarters of it, and cost what they did. What would reach 0.85 [has a price that we refused](#what-would-be-next).

## The second pass

`3c689641` and `de0c7830` played `python3 experiments/cpu/cuts.py peak:2400:80:25` in turn, on a quiet 32-vCPU Zen 3 guest without IFMA. CPU is in µs an answer. No question failed, and no promise broke.

| Commit | Stolen, % | Relay | Node | Gateway | Issuer | Ledger | Log | All | Warm p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `3c689641` | 1.9 | 1,159 | 946 | 647 | 593 | 399 | 46 | 3,834 | 24.4 |
| | 0.2 | 1,130 | 910 | 634 | 589 | 402 | 43 | 3,750 | 19.3 |
| | 0.2 | 1,110 | 904 | 625 | 586 | 397 | 44 | 3,706 | 18.5 |
| `de0c7830` | 0.2 | 1,141 | 905 | 622 | 548 | 188 | 69 | 3,519 | 20.1 |
| | 0.1 | 1,101 | 858 | 606 | 503 | 176 | 65 | 3,352 | 16.1 |
| | 0.3 | 1,166 | 905 | 639 | 534 | 195 | 71 | 3,559 | 17.7 |

The medians give 0.94, and the pairs 0.92, 0.89 and 0.96. Most of the difference is the ledger's, which is older than this pass. The commit before the pass did not run here.

Each change was judged alone on four busy cores of a Zen 5 guest. Two fleets side by side agreed within 3% when they were the same, and four at once starved each other.

| Change | By itself |
|---|---|
| [Fewer instructions in a signature](signing-lanes.md#an-eighth-fewer-instructions) | 0.85 of a signature without IFMA |
| [Queries between issuers](keepers.md#what-it-gains) | About 40 µs |
| Huge pages in a node, and 16 MB more garbage between its collections | Seven nodes with both took 0.94 of seven without, in one drill, and 9 MB more each. Huge pages alone gave 0.98, which is within the noise. Between two fleets both gave 0.98 to 0.99 |
| A tick's datagrams to a gateway leave in one call | Sending took 125 µs in one profile before, and 92 and 125 in two after, at other loads. So no gain is shown on this workload, whose ticks have one or two datagrams for a gateway. A node with hundreds of streams has many more, and was not timed |
| An ended answer enters the node's heap with its deadline | It took 11 to 14 µs. Not timed afterwards |
| Huge pages in issuers and ledger replicas | Not timed again. [The ledger once gained 3 to 7%](cold-memory.md#dead-ends) |
| The ledger's reports go to the log over sessions | The log took 0.94 in fleets side by side |

**The huge pages and the added garbage were then taken out,** and are `experiments/cpu/huge-pages.patch`. With them `departures.json`'s memory grew by 1.18 and 1.27 times, where 1.2 is allowed, and without them by 1.11 and 1.14.
The second run of each was starved, and about half its questions failed. We did not trace the growth. The timed commit had the patch, so by the figures above what ships takes up to 70 µs more, or 0.94 to 0.96.

**The log's CPU is a fixed cost,** of 0.16 cores here, where `3c689641` took 0.10. That is the ratio of the 1.2 ms an answer against 0.8 that a model's light workload showed.
Every replica now hears each platform's heartbeats, each gateway's reports and each ledger replica's. In a profile the threads' sleeping and waking was a quarter, sessions a quarter, and HTTP/2 most of the rest. Only the ledger's reports were made cheaper.

We counted a relay's packets again. An answer has about 19 chunks and 20 acknowledgements, 17 full packets of uploads, and 0.85 handshakes.
The packets that [seemed to hold only a response's end](relay-tail.md) hold the last 1 to 3 bytes of a bundle's reply, which just overflows two packets in the drill. Shorter frames would save about 6 µs there, and nothing at other sizes.

## The first pass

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

This profile is of the first pass.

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

None of these ships. Reaching 0.85 needs 330 µs more, so two or three of the first four.

| Change | µs an answer | Price |
|---|---|---|
| CIRCL's ML-KEM and X25519 in the node, through `hpke.NewHybridPrivateKey` | About 120: 78 against 196, with half the nodes of one drill on `experiments/cpu/circl-node.patch` | The attested node would link 8,300 more lines, 3,500 of them assembly, and each must be audited. `imports_test.go` forbids it, and we did not think that worth 3% here, or under 1% of a model's answer |
| One oblivious request for a question, where there are two | 200, [an earlier guess](where-the-cpu-goes.md#next-steps) | The phone needs the drawn seat's key before it can seal. We found no way to bring it that does not link two questions or show the seat |
| A TLS 1.3 server of our own for QUIC, with no goroutine and no garbage | About 150, by the profile | Handshakes would leave the standard library |
| No allocation for a chunk or a request | At most 160, which is all of it | Much work on a flat profile |
| A stock client's count rides on the next call between issuers | About 45 | A crash could lose the last counts. Phones' requests gain nothing |
| A node fetches a tick's answers into the cache together | About 50, by the profile | Reads without locks, in the attested program |
| `UDP_GRO` on the relay's sockets | About 20, a guess, for photos | Buffers of 64 KB, and the steering of hellos must be checked |
| Check a signature modulo each prime, in the AVX2 lanes | About 25, by its count of products | Rejected: a check that shares the signer's primes and tables can share their fault, which gives the key away |
