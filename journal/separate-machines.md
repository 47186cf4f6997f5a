# Runs on separate machines

## Problem

The target is 60,000 questions a second on 2,000 nodes. One 32-core machine carries about a tenth of that, and loopback hides what a
network costs. So the drill was [spread over hosts](drill-hosts.md), to see what gives way first and how many machines each role needs.

## The machines

Virtual machines joined by user-space tunnels, with packets of up to 60,000 bytes. Any two are 2 ms apart, twice what the workloads assume.
Each host's packets pass through a single-threaded tunnel on its own cores. Processors differ by up to a factor of two between hosts.
Every figure is from one run.

## First runs

`peak.json` was cut to 40 s, which leaves out its faults, and `short.json` to 20 s. Waits are for warm text questions.

| Workload | Commit, about | Hosts | Nodes | Rate | Questions | Errors | p99 wait | p99 chunk | CPU an answer | Generator late, p99 | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| peak | 6e3e5ca | 12 | 200 | 6,000/s | 170,361 | 0 | 295 ms | 103 ms | 2,259 µs | 135 ms | Failed. Promises unchecked |
| peak | 91ef294 | 57 | 500 | 15,000/s | 588,167 | 0 | 77 ms | 26 ms | 1,957 µs | 7.5 ms | Failed the 50 ms row. Promises held |
| peak | 91ef294 | 57 | 500 | 9,000/s | 352,214 | 0 | 37 ms | 11 ms | 2,353 µs | 1.1 ms | Passed. Promises held |
| short | 91ef294 | 57 | 500 | 30,000/s | 600,491 | 0 | 22 ms | 5.5 ms | 694 µs | 0.6 ms | Passed. Promises held |

The 57 hosts were 15 for phones (8 cores each), and 15 relays, 9 gateways, 3 ledger replicas, 3 for log and issuer, and 12 for nodes (4 cores each).

The first run had three hosts for phones, and measured them more than the fabric. In the run at 15,000/s no host was out of cores:

| Host | Idle | Packets a second, in and out | The role's process | The tunnel's two processes |
|---|---|---|---|---|
| Phones | 27-53% | 26,000-34,000 | 2.7-3.9 cores | |
| Relay | 33-54% | 30,000-36,000 | 0.6-1.0 | 0.9-1.4 |
| Gateway | 51-57% | 26,000-29,000 | 0.6-0.7 | 0.9-1.0 |
| Ledger | 48-57% | 15,000-16,000 | 0.3 | 0.8-1.0 |

Carrying a relay's packets cost more than relaying them. From 9,000/s to 15,000/s the p99 of a chunk, which involves no handshake, token or draw, went from 11 to 26 ms.
We read that as queueing in the tunnels, so here the number of hosts counts for more than their cores. No run on a plain network has confirmed it.

The 5 ms target cannot be met on this network at any load. A prepared question crosses three links there and back and waits for the ledger:
four round trips, or 8 ms. Its median at 9,000/s was 8.9 ms.

## The full scale

We planned 354 hosts, to give each relay and gateway about its load in the run at 9,000/s. We got 308, and ran `peak.json` at `full` all the same (commit 297bdf7).
[The figures](../docs/performance.md#the-full-scale) show a failure: about 55,000 answers a second, and 290,000 failed questions, all but two of them on 12 of the 90 hosts for phones.

- **The wrong guess was five cores for 667 questions a second.** A healthy host for phones had a third of its CPU idle. Eleven were behind from the first scored seconds,
  before any crash, piled up open questions, and had a generator killed. The one that we looked at had filled its memory. We suspect slower processors. Shares are equal, whatever a host's speed.
- **The other 78 had no error in 12.6 million scored questions, and no broken promise.** Their progress lines show two failures, presumably of warm-up questions. That was through the crash of a gateway, ledger replica, node, relay, log replica and issuer. So the errors point at the generator, though the fabric was slow too:
  a median of 47 ms, against 10 ms at 9,000/s.
- Relay hosts were 22-29% idle, with 4-7% stolen. A relay took 0.7 cores and its tunnel 1.1. That is about 1,150 µs an answer, against 919 on 15 relays at nearly the same rate each.
  With 58 gateways in place of 9, a link has fewer chunks to put in one write, which may be why. Fewer, larger machines should be cheaper.
- **A dead generator costs its host's verdict.** That host writes no summary, and the others wait five minutes for it. A twelfth host's summary was not collected. The drill should shed questions when it is late, and count them as errors.

## Real power loss, and a collapse

`real-faults.json` at 400/s, with relay, gateway, issuer and 16 nodes on each of three 2-core hosts. Losing power on one ledger host failed no question.
Then all three lost power for 5 s, and the deployment never caught up. Power loss on all log hosts and two partitions followed, in that state.

| Hosts for phones | What happened | Checker |
|---|---|---|
| 1, of 4 cores | 10,000 to 33,000 questions open to the end. That host was out of CPU, and its generator was killed | No verdict |
| 5, of 4 cores | The same, with the generator 2.4 ms late at p99. 39,440 of 85,670 failed, and 6% in the scored last 18 s | No violation in 13 checks |

We blamed the generator for the first run. The second showed that to be wrong: the front hosts had 0-5% idle, with 15-19% stolen, and the relay was their largest process.
It spent 6.8 ms an answer, and 3.5 tokens were issued for each. The likely loop is that slow attempts time out, and their retries open new connections, whose handshakes slow the rest.
The workload adds to it, since it replays every accepted token and 30% of users ask again after an error. [A profile bore that out](admission.md), and relays now refuse what they cannot carry.

## What was not run

`rollout.json` at `full`, growth to 120,000/s, and 10,000 nodes. The machines could not be had for long enough.
