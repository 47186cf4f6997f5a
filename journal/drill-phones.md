# Measuring the client that ships

## Problem

The drill reached into the client through a public option with nine hooks. They lent tokens, turned off refills, seeded the round trip and chose the relay.
The drill also brought its own transport, so the shipped one never ran. Its link was a pipe over TCP with no slow start, no loss and no UDP.
The targets are now 35, 90 and 150 ms on a 60 ms link, and each depends on one flight of packets fitting a window. A drill that skipped the transport could not have seen that.
The first run with the shipped transport proved it: more than a tenth of warm dials took a second trip, because the relay's reply outgrew what QUIC lets it send to an unproven address. The p99 was 146 ms, and 84 once the first flight was padded.

## The link

| Option | For | Against |
|---|---|---|
| netem | Real kernel TCP and UDP | The kernel at hand has none, and it has no delay for each phone without a class for each |
| A TUN device for each process, with an address for each phone | Real kernel TCP | Needs root, and on separate machines address translation on the host. Two more system calls for every packet, acknowledgements included |
| **Sockets that the transport is given** | Works anywhere. QUIC is exact, since it does its own recovery | TCP must be modelled |

Only the last was built. The model was checked against the kernel's CUBIC, over the rig's delay line at 60 ms with 1,500-byte packets. Cells give the median of five, in ms from the dial, or the write, to the reply.

| Upload | New: kernel | New: model | After a rest: kernel | After a rest: model |
|---|---|---|---|---|
| 4 and 14 KB | 121 | 121 | 60 | 60 |
| 16 KB | 182 | 181 | 120 | 131 |
| 60 KB | 242 | 241 | 181 | 183 |
| 300 KB | 365 | 362 | 303 | 301 |
| 1 MB | 486 | 542 | 425 | 481 |

The model leaves slow start at 256 KB, so it is one trip slow on a megabyte. The workloads' 8 Mbit/s hides that. Under BBR, which does not restart after a rest, the kernel sent the 300 KB in 103 ms, so the model is the harsher case.
Its recovery from loss was not checked against the kernel.

A pause really deafens the socket with a filter, because the relay's rule of 2 s without an acknowledgement is the kernel's to enforce.

## Warm phones

Four million devices cannot each ask a question before the run. The choices for what a new warm phone holds:

- **Mint it a ticket.** Then the drill would show 100% whatever the transport did.
- **Lend it a whole transport that another phone used.** What one phone had learnt, such as that UDP is blocked, would spread to all.
- **Pass on only what the transport kept after a real answer.** Chosen. At most one ticket passes, or they would pile up and hide answers that leave none. 99.5 to 99.8% of warm dials hold one, and the report gives the figure.

Tokens go in through the stored wallet, two at a time. A wallet so small always wants a refill, so the drill, as the app, gives an account only while the wallet is empty.
Two rules before that one were wrong. Giving an account whenever no attempt was under way let heavy devices' background refills through, which fetched two weeks' reserve each time: 1.29 tokens an answer where the workload says 1.
It also starved a stale phone that had used up both its tokens in one question, since an attempt ends only when the next is sealed. That showed as one failure in 267,000, and looked like the client's fault.

A stale phone's tokens are counted from the real wallet, as one question and one refill left it. Its checkpoint is real and 1,000 entries back: the operator logs the manifest again before warm-up. Only the time of its cosignatures is forged.

## Light phones

A prototype for the old client was four times cheaper than the real one. It spoke only TCP, with a TLS key of 1, from one event loop, and never retried.
That design cannot match the new client's load: a third of questions begin over QUIC, and the servers' work under faults is mostly resumes and hedges.

| Option | Why not, or why |
|---|---|
| The real client with a shared cache of verified signatures | The cache would sit in the code that decides P1, for the generator's sake |
| The real client with a trust root of fewer witnesses | A root must keep a majority quorum, and a view carries only five cosignatures |
| An event loop with its own QUIC | Another QUIC to keep true to quic-go's behaviour |
| **The client's state machine and transport under a second driver** | Chosen. Policy is shared, so only the driver can drift |

Each pair is one run with light phones and one with only real ones, on virtual machines of eight cores. Two such machines can differ by more than a tenth, so each pair of CPU figures is from the same ones.

| Workload | Figure | Light | Real |
|---|---|---|---|
| `mobile.json`, `one_machine`, over eight machines | Fabric's CPU for each answer | 7.76 ms | 7.67 ms |
| | Resumes | 44,496 | 45,732 |
| `mobile.json` at 250 a second | Fabric's CPU | 10.8 ms | 10.8 ms |
| | Generator's CPU | 6.7 ms | 9.9 ms |
| `peak.json` at 400 a second | Fabric's CPU | 7.70 ms | 7.54 ms |
| | Generator's CPU | 5.0 ms | 6.8 ms |
| `overlapping-faults.json` | Interrupted answers | 83 | 83 |
| | Resumes | 1,761 | 1,709 |
| `overload.json` | Errors | 2,738 | 2,673 |

After later changes to both, three pairs on `peak.json` had the fabric's CPU 8%, 8% and 12% higher with light phones, the last on a host that lost a tenth of its time. On `overlapping-faults.json` there were no errors, and 90 and 94 interrupted answers against 85.
One figure is not within a tenth: light phones count about 510 failed first attempts there, and real ones about 890. The cause is not known, so take that figure from a run of real phones.

A light phone is about 1.4 times cheaper, where the study's prototype was four times.

One build read flowing answers only every 300 ms, and had missed that the client now sends every large body as a part. It failed 0.2% to 0.4% of questions that real phones did not fail, and was hardly cheaper. Both were put right together, so which did the harm is not known. No short test noticed the missing part: only the comparison did.

The wrong guess was that signatures and storage were most of a phone. Signatures are 29% on `peak.json` and 19% on `mobile.json`. The rest is flat: TLS and QUIC handshakes, HPKE, the link's timers, system calls and wake-ups, and all of it is what the servers see.
On separate machines the limit was packets anyway, about 100,000 a second on a host that played 500 questions a second.

## The control

The study's chain was a program of its own, with a port of its own and routes that named addresses. Now each host's drill process serves it on the port that it already has, and a route names hosts by their number in the plan, so it forwards to nothing else.
In the first spread run its p99 was 52 ms with one trip and 75 with two, on hosts that lost up to 16% of their time. The warm row's 238 ms therefore said more about those hosts than about the product.
