# The sweep after the round of fixes

**The problem.** CI plays a share of each check, with fixed seeds. The rest had not run together since [the last release](last-sweep.md). Fixes landed while it ran, so each part names its commit.

## The scripts of old bugs

All 285 ran once on `43fe29db`, or a little later, without their controls. 267 exited with 0. For that, their shared client had to ask for raw bytes by name, and one script had to give `--fleet-down`.
114 that touch the ledger, the planner, chats and calls ran again on `b5dbc027`, and all exited with 0.

| Scripts | Why they did not |
|---|---|
| Twelve named `known-…`: D3, D7, D12, d2, J5 and j5 with three replicas, j7, both J9, j16, J25's later release and J26 | They failed at the last release too |
| `known-j28-rollout-costs-redraws` | [It goes by chance, on both versions](bugs/rollout-fills-small-nodes.md) |
| `slow-downlink-loses-answer` | [A bug that the last release has too](bugs/lost-packet-is-taken-for-silence.md). It shows only in some runs |
| `new-folders-stop-old-servers` | [Open for `68e117b`](bugs/new-folders-stop-old-servers.md) |
| `removed-region-stops-log`, `repeated-revoke-fails-in-pools` | Provisioning now refuses their set-up, whose regions share hosts |
| `stream-helper-passes-cut-answer` | It waits for words that the SDK's old helpers now get only with the whole answer. We stopped it |

## Workloads

CI plays ten at `small`. The other 31 ran on `3c850106`, five at a time beside other tests, and 24 passed. None of the 31 broke a promise.
The last seven were those that time a wait or overload the fabric. We had crowded the machine: their controls' p99 was 38 to 355 ms, and in four the generator dropped questions. Each ran again on eight or nine cores of its own.

Six then passed, on `5cf5c89e` or `f2153d41`. **`faults-in-overload.json` failed on both.** It broke no promise, but the drill reported that its attacks had found nothing to act on, so they went untested.
It had passed three times on an earlier commit, but with `--probes 0.1`. [The drill's attacker was at fault](bugs/attacker-stopped-by-refused-handshakes.md), and is fixed.

`zone-loss.json` at `one_machine` [passed three times of three](cost-of-the-fixes.md#the-zone-cut-again).

## Simulations, with fresh seeds

| Simulation | Commit | Schedules | Result |
|---|---|---|---|
| Phone | `b5dbc027` | 100,000 | Passed. Its checker [excuses two known strandings](phone-simulation.md) |
| Ledger | `43fe29db`; `8a305612` | 5,000; 1,500 | Passed. None of these has a spender of `dd575e06` |
| Log | `43fe29db` | 10,000 | Passed |
| Witnesses | `43fe29db` | 1,000 | Passed |
| Issuers | `43fe29db` | 300 | Passed |
| Rollouts | `43fe29db` | 3,000 | **Two failed,** and [are fixed](bugs/held-seats-in-a-trial.md). 900 passed after the last change |

QUIC's long run was not played. The 90 fuzz tests of packages that have changed since `dd575e06` each passed 30 s on a busy machine, which is shallow.

## Records of clients' requests

Independent tests, by a model, recorded what clients sent and got back while machines failed. They saw no wrong answer, no token accepted twice, no lost log entry and no panic.

| Commit | Calls | Faults | What the record led to |
|---|---|---|---|
| `43fe29db` | 72,849 | 107 | [Regenerated turns](bugs/regenerated-turn-visits-old-seats.md), and [a token of the wrong region](bugs/spare-token-lures-into-dead-issuers.md) |
| `b5dbc027` | 25,099 | 96 | [A moved call that gave up](bugs/moved-call-gives-up.md) |
| `f2153d41`, the last change of behaviour | 14,897 | 67 | [Two calls that end at the wrong time](bugs/moved-call-gives-up.md), which stay open |

A fleet of `dd575e06` with production folders was upgraded three times under light load, each with a lost disk or a cut zone, and with that release's phones. None of 26,803 questions failed.

## What we learnt

Four of the last fixes each caused a new fault that only an independent try found: a false void, a stalled rollout, a rejected prefill, and an answer that stayed on throttled UDP. We mended three, and took the fourth back.
The ledger's rules for old disks gave a new double accept each time that one was mended, always with two or more disks going back together. Those rules need a simpler design, and not a further case.

## A further round of tests

After the sweep, independent tests by models went over `f485fd38` and then over each fix. Nobody repeated the sweep of scripts and workloads for those fixes.

- Three soaks of `f485fd38` recorded 19,084 calls under 213 faults, and broke none of their checker's rules. Power cuts that dropped or tore unsynced writes let none of 17,727 tokens pass twice.
- A soak of `3207ff78` recorded 10,063 calls under 25 faults, with no wrong text, double accept or fork. Three of its 52 rules fired. Two look like the checker's false alarms, and were not traced.
- **The third is a lead.** In a rollout with `overlap`, a node was paused for 2 s and then answered, after the phone had sealed again to the next release. The answer's details named that next release. Both were logged. By reading, a call reports only its last seal. Five aimed runs, with 18,958 answers, did not repeat it.
- Two upgrades from `dd575e06`, to `f485fd38` and to `42eb47da`, failed none of 17,370 questions under light load.

Other leads that nobody followed:

- Under some vendors' templates, such as Muse Glimmer's, llama.cpp passes reasoning and marks as the answer, and the node serves that. Gemma 4's words after a call are dropped. llama.cpp alone does the same.
- Seats that are added to a pool with shifts keep the old schedule, and no command warns. A rollout goes on under an expired approval, and blames a sound seat. Each was seen once.
- With issuers' crashes and one issuer of `dd575e06`, 124 of 369 accounts got less than their quota, and none more. That was not traced.
- By reading, a planned stop across midnight drops yesterday's credit, and an issuer that is removed hands its credit to nobody.
