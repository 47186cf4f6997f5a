# The milliseconds beside the round trips

## The problem

With the round trips at their least, `mobile.json` leaves 30 ms for everything else, at p99. On a quiet host we used 22 to 24 of them, and any noise failed the run.
We had blamed the 10 ms grid that hides the seat. That was wrong: an answer's first output waits for no grid, at the node or at the gateway.

## Where they went

We logged each packet on the simulated link, and each step of the client, at two questions a second. This is a device with no ticket and a 400-byte question, on the link of 60 ms and 8 Mbit/s, in ms.

| Trip | Beyond 60 ms | Of which |
|---|---|---|
| Handshake and view | 10 | **5.2 to upload four datagrams, before the relay could read the hello**; 1.6 at the relay; 1.3 to dial; 1.5 to check the handshake and the view |
| Bundle and proof | 6 | 1.7 at the gateway and back; 1.2 to download; **1.1 to check the same view again**; 0.9 for the bundle |
| Question | 9 | 0.7 to seal; 3.0 to upload the key, the token and the padding; about 5 for two zones, the spend and the node |

At 8 Mbit/s a kilobyte is a millisecond. So bytes that go up before or with a request matter as much as all the servers.

## What we changed

Three builds ran side by side at 12 questions a second, on a busy host. Cells are the 10th percentile and the median of the added wait, for an unprepared phone with no connection.

| | Warm, short | Warm, chat under 8 KiB | Stale, short | Stale, chat under 8 KiB |
|---|---|---|---|---|
| Before | 81.3; 88.1 | 80.1; 87.5 | 143.8; 151.2 | 144.6; 153.8 |
| Padding to fit, and no view checked twice | 78.5; 85.5 | 78.9; 86.1 | 140.9; 147.4 | 143.0; 151.8 |
| And bodies over 4 KiB sent early | 78.4; 84.9 | 76.4; 83.9 | 141.0; 148.1 | 141.8; 150.9 |

**Padding to fit.** The first flight was padded for the largest fleet, whatever the phone knew. It now leaves room for a view as large as the last. With a ticket the hello also
fits one datagram, so the relay's handshake overlaps the padding's upload. By the link's arithmetic this alone gains 1.3 ms with a ticket and 2.6 without, and 1.3 less at 2,000 seats.
The price is that a small first flight has no spare copy, so a lost datagram costs a timeout a little more often.

**No view checked twice.** A pushed view came again with its proof, and all eight signatures were checked again. An app that had just started also checked its stored view, only to draw from it or to replace it.
That was 5.5% of a simulated phone's CPU. The check protected nothing: the same file holds the seats of retries and chats, so whoever can write it can already choose a seat. A view is still verified again before anything is sealed under it.

**Bodies over 4 KiB go early**, where the limit was 8. They are padded to 8 KiB, so they set the tail. One unprepared text in six pays for one more request, and gains up to 7 ms.

## At `small`

Each workload's first minute, with both running at once on an idle 32-core guest. Old and new ran alternately, and the new commit also has the relay's and the drill's changes. Cells are p99s in ms.

| | Limit | `25954dc` | `a6fd16d` |
|---|---|---|---|
| Later turn | 35 | 17.9, 16.9, 17.4 | 17.7, 17.5, 17.8 |
| Warm | 90 | 83.2, 83.6, 82.8 | 79.9, 80.0, 80.4 |
| Any | 150 | 145, 145, 145 | 141, 141, 140 |

The median of a later turn with no connection rose from 11.4 to 13.6 ms. Part of that was ours: a request waited for the hello's datagram to leave, even when no copies followed. It no longer does, and we did not time that again.

## On one full machine

`mobile.json` at `one_machine` had a warm p99 of 413 to 752 ms, for no known reason. One look at `top` gave it: the simulated phones took 9 to 13 ms of CPU a question, which is up to 20 of the 32 cores.
Their collections stalled them for 100 to 200 ms, and one such stall could make a relay refuse QUIC for 10 s. Both of our suspects were guilty. [The drill](drill-loop.md) and [the relay](relay-batches.md) were changed.

These are the first 40 s, on a 32-core guest without IFMA. The first two rows ran alternately, and so did the last two.

| Commit | Warm p99, ms | Any | Time stolen, % | Phones' and fabric's CPU a question, ms |
|---|---|---|---|---|
| `25954dc` | 511, 628, 437 | 509, 628, 434 | 2.5, 3.5, 1.5 | 9.0; 7.2 |
| `d8c14ca`: links on one loop | 471, 105, 108 | 491, 151, 149 | 6.7, 0.7, 0.3 | 7.6; 7.0 |
| **`67d6821`**: fewer collections, no false strain | 93, 96, 89 | 149, 148, 146 | 2.6, 0.8, 0.2 | 7.3; 7.0 |
| The same, with a relay adding a processor at 50% busy | 156, 173, 88 | 190, 205, 146 | 5.3, 3.0, 0.6 | 7.1; 7.2 |

The last row is one word in `relay/tune.go`, `RunBursty` for `Run`. Its one quiet run gained 1 ms for 8% more of the relay's CPU, so it was not kept. Stolen time explains more of this table than any change after the second row.

The whole workload still failed, with 121 and 169 ms, on a guest that lost no time. Its first 27 s were near the limit, and then both processes of phones that we examined grew worse in the same seconds.
We did not find why. Idle connections begin to close at about that time, and the generator's heap reaches memory that it has not touched. Try those first.

## Not built

| Idea | Would gain | Why not |
|---|---|---|
| With no ticket, the hello in one datagram and the copies after it | 1.3 ms | quic-go sends nothing in answer to a copy, and nothing new can follow without a ticket |
| The token sent with the bundle's request | About 2.5 ms, for new chats only | The node would have to remember who has paid, and a veto would cost a token |
| The view and the bundle checked on two cores | 0.7 ms | A wake-up costs a tenth of that, and the run would no longer verify on one goroutine |
| Finer buckets under 8 KiB | About 1 ms | A question's size says most about it when it is short |
