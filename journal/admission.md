# Admitting questions under overload

## The problem

Past saturation the fabric did not level off. It collapsed, and stayed down when the load fell. On three 2-core hosts, five seconds without a ledger
[ended a run](separate-machines.md#real-power-loss-and-a-collapse). We reproduced it on one machine by confining the servers to two cores (`fabric_cores`) and the phones to six others.
On a ramp of `short.json`, 1,450 answers a second became 265, and the relays went from 0.34 of a core to 1.18. TLS handshakes were 27% of both cores, on a workload that opens no connection.

| Loop | What ended it |
|---|---|
| A request slower than 250 ms was raced on a second relay. The loser lost its connection, and the next request paid for a handshake | Queues are held near 50 ms. A phone that has heard of overload waits a second |
| In an outage each question asked every relay and every issuer, each on a connection of its own | Three refusals end a race, and one `overloaded` does |
| Relays took all that came, so work was done for phones that had given up | Admission |
| A device with hundreds of failing questions retried each by itself | [One pace for the device](hostile-at-scale.md) |
| Background refills competed with questions | An app's `Refill` gives way. A phone's own refills do not, nor the drill's, which stand for them |
| A token was sent again to a shard without a quorum | The phone takes another, if the ledger has several shards |

## Where to refuse

Refusing the bundle saves the most at the gateway, but the servers then know the seat. If such a failure counted toward the steering alarm, plain overload would raise it.
If it did not, a hostile gateway would say "overloaded" of every honest seat. So **a question is admitted at its view, before the draw**. A phone that has a recent view would
skip that, so an overloaded relay says so on the views that it serves, and the phone then fetches one for each draw. After the draw, a claim of overload counts like any failure, and its `Retry-After` is ignored.

A new connection is refused before its handshake. A plain reset looks like a crash, and sends the phone round all the relays. So the refusal is a TLS alert with an unassigned
number, which carries the wait. Sent from `crypto/tls`'s hook, such refusals took about a fifth of both cores, so on Linux a relay sends most from its accept loop.

## When to refuse

A Go timer runs on time in a process that is seconds behind, because the queue is of sockets not yet polled. So a relay times a byte through a pipe. For its gateways it takes
the quickest bundle request in each 50 ms, less the quickest ever. It acts only on a queue that has stood for 0.4 s and is not shrinking, and always admits 30 a second, so that a busy
neighbour cannot starve a light load.

## Numbers

Two cores for the fabric and six for the phones, on a shared 32-vCPU guest. The old code is `aadae98`. Other work made the fabric cheaper between the two, which accounts for part of the difference in rates.

| Run | Old | New |
|---|---|---|
| `workloads/surge.json`: answers a second at five times the load | Under 180 | 331 to 451 (`0450aad`), 400 to 405 (`f4d008a`), 486 to 595 (`1d9526b`) |
| Its errors from 45 s; its p99 wait from 55 s | 20%; 20 s. **Fails** | 0 in all three; 116, 208 and 343 ms |
| `short.json` at 3,300 a second | About 600, and falling | 1,293 and 1,446 (means of 20 s, `f4d008a`) |
| The same at 6,600 a second | Not run | 1,117 and 1,530 |
| Its steering alarms | Not counted | 0 and 0 |
| `peak.json` at 1,500 and 3,000 a second (`56c48cd`) | Not run | 522 and 502 |
| `real-faults.json` on three hosts, with real power loss (`04eb2c9`) | 39,440 of 85,670 failed | 1 of 74,579. The backlog was gone 13 s after the ledger's return |

The `short` and `peak` runs issue only the tokens that are used. While draining their backlogs the two `short` runs answered 1,463 and 1,837 a second. Taking that as capacity, they kept 88% and 79% at about twice the load,
and 76% and 83% at about four times. **The aim of 80% is met only in some runs.** For `peak` we have no clean figure of capacity. It gave 780 a second for 15 s in one run, which would make it two thirds.
The rest goes on refusals: each question that is turned away asks two relays, so that one relay cannot keep a phone out.

## A case that still fails

An independent check put the fabric on one core, at 110 questions a second, which is most of what that core carries. It then offered 13 times that for 55 s, with faults and attacks, and 12 s deadlines.
It allows 0.1% of errors from 30 s after the surge, just after a burst of replayed tokens. Each row is one run on a busy machine, and the generator ran out of descriptors during every surge. No promise was broken.

| Client | Errors | Tokens issued for an answer |
|---|---|---|
| As first built | 3.4% | 7.2 |
| `Refill` gives way for 5 s | 1.8% | 2.7 |
| The same, with a drill that owes tokens only for questions that were sent (not kept: the workload format says otherwise) | 0.89% | 1.2 |
| **`Refill` gives way for 30 s, and only the longest `Retry-After` ends a question** | 0.15% | 1.3 |
| The same, and questions keep asking until 2 s are left, in place of 3 to 6 | 9.2% | 1.1 |

The last run also had errors before its surge, so it may show the machine as much as the client. We kept the row before it.
Every row but the first is flattered: the drill then used `Refill` to stand for phones' automatic refills, which do not give way. Its refills now go on regardless. That way [two runs](promise-check.md) of the same servers and client had 3.4% of errors, and none.

## Wrong guesses

- **That a refusal is nearly free.** The first version fell to 400 a second at four times the load, doing little but refuse. A device now shares one refusal among its questions, and the wait grows while refusals are many.
- **That one line would do for all of a device's retries.** Questions that waited for admission filled it, and drew seats just before their deadlines. That raised 2,473 false alarms in one run.
- **That a long `Retry-After` should end a question.** It lags the load, so questions failed while the fabric was recovering. Only the longest wait does now.
- **That only phones call a relay.** The drill's attackers were turned away and failed a run. They and the monitor now keep asking, and tiles are never refused.

## What is left

- Phones that were told to wait keep the fabric full for up to their deadline after a long surge. New questions compete with them on equal terms.
- The drill owes tokens for every question that arrives, refused or not, and pays that debt after a surge. Real phones replace only what they spend.
- Full nodes refuse after the draw, so a fleet that is short of nodes for long can still raise the alarm on a busy device. A slow ledger is not part of the measure either.
- Over HTTP/2 only connections and bundles are refused, and nginx as the relay refuses nothing.
