# Admitting questions under overload

## The problem

Past saturation the fabric did not level off. It collapsed, and stayed down when the load fell. On three 2-core hosts, five seconds without a ledger
[ended a run](separate-machines.md#real-power-loss-and-a-collapse). We reproduced it on one machine by confining the servers to two cores (`fabric_cores`) and the phones to six others.
On a ramp of `short.json`, 1,450 answers a second became 265, and the relays went from 0.34 of a core to 1.18. TLS handshakes were 27% of both cores, on a workload that opens no connection.

| Loop | What ended it |
|---|---|
| A request slower than 250 ms was raced on a second relay. The loser lost its connection, and the next request paid for a handshake | Queues are held near 100 ms. A phone that has heard of overload waits a second |
| In an outage each question asked every relay and every issuer, each on a connection of its own | Three refusals end a race, and one `overloaded` does |
| Relays took all that came, so work was done for phones that had given up | Admission |
| A device with hundreds of failing questions retried each by itself | [One pace for the device](hostile-at-scale.md) |
| Background refills competed with questions | They give way |
| A token was sent again to a shard without a quorum | The phone takes another, if the ledger has several shards |

## Where to refuse

Refusing the bundle saves the most at the gateway, but the servers then know the seat. If such a failure counted toward the steering alarm, plain overload would raise it.
If it did not, a hostile gateway would say "overloaded" of every honest seat. So **a question is admitted at its view, before the draw**. A phone that has a recent view would
skip that, so an overloaded relay says so on the views that it serves, and the phone then fetches one for each draw. After the draw, a claim of overload counts like any failure, and its `Retry-After` is ignored.

A new connection is refused before its handshake. A plain reset looks like a crash, and sends the phone round all the relays. So the refusal is a TLS alert with an unassigned
number, which carries the wait. Sent from `crypto/tls`'s hook, such refusals took about a fifth of both cores, so relays and issuers send them from the accept loop.

## When to refuse

A Go timer runs on time in a process that is seconds behind, because the queue is of sockets not yet polled. So a relay times a byte through a pipe. For its gateways it takes
the quickest bundle request in each 50 ms, less the shortest trip. It acts only on a queue that has stood for 0.4 s and is not shrinking, and always admits 30 a second, so that a busy
neighbour cannot starve a light load.

## On two cores

The phones had six other cores of a shared 32-vCPU guest. The old code is `aadae98`. Other work made the fabric cheaper between the two, which accounts for part of the difference in rates.

| Run | Old | With admission |
|---|---|---|
| `workloads/surge.json`: answers a second at five times the load | Under 180 | 331 to 451 (`0450aad`), 400 to 405 (`f4d008a`), 486 to 595 (`1d9526b`). 574 to 836 with three cores for the phones (`994231f`) |
| Its errors from 45 s; its p99 wait from 55 s | 20%; 20 s. **Fails** | 0 in all four; 116, 208, 343 and 44 ms |
| `short.json` at 3,300 a second | About 600, and falling | 1,293 and 1,446 (means of 20 s, `f4d008a`) |
| The same at 6,600 a second | Not run | 1,117 and 1,530, with no steering alarm |
| `peak.json` at 1,500 and 3,000 a second (`56c48cd`) | Not run | 522 and 502 |
| `real-faults.json` on three hosts, with real power loss (`04eb2c9`) | 39,440 of 85,670 failed | 1 of 74,579. The backlog was gone 13 s after the ledger's return |
| `attacks-in-overload.json`: answers a second in its surge, and errors | Not run | 370 to 580, and 24,424 (`1d9526b`). 747 to 995, and 1,959 (`994231f`): it now hardly overloads two cores |

The `short` and `peak` runs issue only the tokens that are used. While draining their backlogs the two `short` runs answered 1,463 and 1,837 a second. Taking that as capacity, they kept 88% and 79% at about twice the load,
and 76% and 83% at about four times. They were not repeated after the changes below. Each question that is turned away asks two relays, so that one relay cannot keep a phone out.

## On one core, at thirteen times the load

`workloads/faults-in-overload.json` offers 110 questions a second, which keep the core 70 to 90% busy, and then 13 times that for 55 s, with faults and attacks. From 30 s after the surge, just after a burst
of replayed tokens, it allows 0.1% of errors. It [failed four runs of four](promise-check.md). We sampled the core with `perf` and each role's CPU, and counted the phones' requests by kind and fate.

| Cause | How it showed | Change |
|---|---|---|
| Background refills never gave way | Issuers took 9 to 28% of the core in the surge and up to 33% after it, against 7% before. They refused questions' own batches | A phone puts its refill off after a relay or an issuer has said that it is loaded. An issuer says so at a queue of 10 ms, long before it refuses |
| The wait asked of phones fell in each tick without a refusal, and a starved relay has many such ticks | It mostly hovered at 23 to 30 s. Only 31 ends a question, so they kept trying, at up to 7,000 refused connections a second | Refusals are counted over half a second. The wait is also capped by their present share, so it falls as soon as they do |
| While the accept loop had room for one connection, it let in all that were waiting | The slow refusal in `crypto/tls` took as much CPU as the quick one | The loop takes the credit itself |
| A queue held at 50 ms | Relays sat at their floor of 30 a second. A core that is behind batches its writes and syncs, and then answers over 300 | The target is 100 ms, which is also where a valve engages. Before, one relay could refuse for all that shared its gateway |
| One refusal spoke for all of a device's questions for up to 6 s | An attack's seven targets often had no question admitted | Each new question gets a try |
| A relay that is behind reads its open connections before it accepts new ones | At worst, about a third of views on open connections were admitted, and under 1% of new connections | Only every so many arrivals may take credit. It costs handshakes, and we kept it because most phones come on a new connection |

The first five were changed together, so we cannot say what each gained. Each run had one core for the fabric and four for the phones, on a guest whose other cores were busy.
Answers a second are the mean from 15 to 70 s, which includes the faults and about five seconds with no ledger.

| Code | Answers a second | Errors from 102 s | Verdict |
|---|---|---|---|
| `ab1a019`, before | 87, 92 | 1.8%, 0.075% | **Failed**, and two attacks found nothing. Passed |
| The first five changes, the first run without the issuer's early warning | 265, 197 | 0, 0 | Both passed |
| All six | 136 | 0 | Passed |
| With the drill's attackers changed as below | 212 | 0 | Passed |
| `994231f`, with both changes to the drill | 246, 181, 195, 207, 232 | 0 in each | All passed |
| `19390f1`; `e5d3d8b` twice; `13866ec` | 183; 236, 221; 167 | 0 in each | All passed |
| `19390f1`, with a fifth of the core taken by a real-time process | 112 | 0 | Passed |

The drill changed in two ways. The first three passes of the new code had neither.

- **Half of an attack's targets are seen past an overloaded relay**, as a colluding relay would see to. Without that, `crossed_answers` met only 4 requests in two runs, so it could meet none. With it, it met 26 to 164.
- **A workload with `fabric_cores` gets a process of phones for each 12,000 questions that can be open.** This one gets two. With one, 22 to 288 questions a run failed for want of descriptors. With two, some still did in three runs of ten.

The drill's refills are the client's `Refill`, which no longer makes an exception for them. They wait for 5 s after a warning, and phones' own for 30. The drill owes tokens even for refused questions, and cannot now
pay all of that before the run ends: it issues 2.5 to 4.5 tokens an answer, where it issued about 8, and about 1.1 are used. We chose not to mark a refill as urgent or not for the issuer to sort, since that would tell it which accounts are asking.

## Full nodes

A full node refuses after the draw, so a lasting shortage raised the steering alarm on busy devices. Excusing `busy` would give a hostile gateway an excuse too. Instead gateways tell relays what share of the nodes is full,
and once that has been over half for 10 s, relays refuse views. No seat has been drawn by then, and the client's rules are unchanged, so a gateway that lies gains only a denial of service.

Those refusals end a question at once, since a lasting excess must fail and a user should hear so soon. That is why a shorter shortage is left alone: its questions can wait at their seats.

| One run each | Before | After |
|---|---|---|
| `busy-nodes.json`: questions that ended as `steering-suspected` | 450 | 101, of which 99 were targets of its attacks |
| Tokens burnt for an answer | 2.53 | 1.53 |
| Its `goodput_over_capacity` | 1.18 | 1.09 |
| `overload.json`: its worst ten seconds of goodput; refusals at p99 | 98%; 14 ms, on a quiet machine | 90%; 88 ms, on a busy one |

## A slow ledger

We built a ledger with sleeps in it, and offered it 300 questions a second. Each figure is a five-second sample from one run.

| The ledger | Answers a second before | After |
|---|---|---|
| Takes 200 ms for each sync | All, about 320 ms late | The same |
| Can decide only 200 spends a second | 35 and 18. Spends queued until their links were dropped, and all lost their tokens | 180 and 194 |
| Takes 700 ms for each sync | 10 | 84. Its links are still dropped for silence |
| Tokens burnt for an answer, over the whole run | 1.43 | 1.16 |

The ledger's delay cannot go into the relays' measure: a slow disk delays every spend but takes any number at once, so refusing would cure nothing. A gateway instead lets a late replica owe only what it answered in its last eight
busy ticks, which for a slow disk is several times what it needs. The excess fails with its token unspent, and counts as a shortage, like full nodes.

## Wrong guesses

- **That a refusal is nearly free.** The first version fell to 400 a second at four times the load, doing little but refuse. A device now shares one refusal among its questions, and the wait grows while refusals are many.
- **That one line would do for all of a device's retries.** Questions that waited for admission filled it, and drew seats just before their deadlines. That raised 2,473 false alarms in one run.
- **That a long `Retry-After` should end a question.** It lags the load, so questions failed while the fabric was recovering. Only the longest wait does now.
- **That questions should keep asking until 2 s are left**, in place of 3 to 6. One run then had 9.2% of errors, though it had some before its surge too.
- **That only phones call a relay.** The drill's attackers were turned away and failed a run. They and the monitor now keep asking, and tiles are never refused.
- **That 110 a second was all that one core could carry.** It answers over 300 once work comes in batches.
- **That a ledger which is behind should say `ledger-unavailable`.** Phones then give up good tokens for others, and it answered only 56 to 142 a second. It says `overloaded`.

## What is left

- While the ledger is down in a surge, relays admit more, not less, since nothing waits. Those questions then crowd its return.
- Two disks of a shard that take over about half a second to sync look paused, and the spends in flight lose their tokens.
- The first 10 s of a shortage, or one that fills under half of the nodes, can still raise the alarm on a device that allows few attempts.
- Over HTTP/2 only connections and bundles are refused, and nginx as the relay refuses nothing.
