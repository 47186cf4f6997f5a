# The tail with no failure

## The problem

The p99 added wait of warm text was 14 to 19 ms on a quiet machine, against a target of 5. A temporary build stamped each question at every hop, by its token.
Profiles were then searched for any thread that ran for milliseconds without a break.

## Where the time goes

`peak.json` with shorter answers and no faults, 150/s for 30 s, on six vCPUs of a shared AMD EPYC guest. Zones are 1 ms apart, and the data is on tmpfs.
One run, under the profiler, after the first two fixes below. Each cell is the median in ms, and the mean of the slowest 2% of questions.

| Stage | Prepared | Not prepared |
|---|---|---|
| Generator late | 0.10, 0.60 | 0.09, 0.49 |
| Phone, until the seal: any handshake, view and bundle | 0.38, 0.80 | 3.36, 12.78 |
| To the gateway's spend | 0.68, 2.45 | 0.49, 1.57 |
| The spend | 1.58, 2.73 | 1.57, 2.77 |
| To the node, and its engine | 1.10, 2.13 | 1.12, 1.42 |
| Back to the phone | 1.17, 3.03 | 1.18, 1.59 |
| All | 5.11, 11.75 | 8.02, 20.63 |

**Even the prepared median misses 5 ms here.** About 1.7 ms of it is the zones' distance, and the rest is spread over a dozen wake-ups.
On the guest's disk a sync adds 0.6 ms at the median and 8 ms at p99, and the spend is then most of the slowest 2%. All three replicas shared that disk with other work, so the quorum hid nothing.

## What was ours

| Cause | Fix |
|---|---|
| Every server built its Ed25519 tables at its twelfth check, so all stopped for 4 to 6 ms at one checkpoint | Servers that seldom verify build none |
| The generator's first touch of each huge page took 10 ms in this guest, against 3 µs for a small one | It touches them ahead |
| Every server syncs its copy of the view at each cosignature, a shard's three replicas included | They spread it over 3 s. The gain was not measured |
| A ledger replica, on one processor, collected garbage every few seconds for 3 to 4 ms | A floor under its heap. Not measured apart |

The same load for 15 s, three runs in turn. `638f573` has other work on CPU in it too, and the host's noise is as large as the gain.

| p99, ms | `4bae77e` | `638f573` | Target |
|---|---|---|---|
| Warm text | 18.4, 11.8, 18.0 | 15.7, 11.3, 14.0 | 5: missed |
| Photos, of which a run has about 90 | 31.6, 21.4, 57.6 | 24.6, 21.1, 21.6 | 25 |
| A chunk | 7.1, 4.5, 6.6 | 6.2, 5.0, 4.6 | 10 |

## Wrong guesses, and what was not built

- **Direct writes.** In turn on one disk, a write and sync took 0.71 ms at the median, 0.69 with `O_DIRECT`, and 0.67 with `O_DSYNC` too. Their tails were no shorter.
- **The sweep on one processor.** Gateways swept for 6 to 9 ms on end, and we expected the network to wait. An echo server that got a second processor for each collection
  had a p99 of 0.71, 0.72 and 0.86 ms, against 0.78, 0.73 and 0.83 without.
- **Idle cores.** Keeping them from halting left the prepared median where it was: 5.7 ms against 5.5.
- **Spending during `Prepare`**, with a ticket that the node takes once. It would take the spend from prepared questions, but the others set the p99, and each unused `Prepare` would cost a token.
- **Forwarding the question before the receipt is written** might save a prepared question 0.2 ms. It was left for the same first reason.
