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

## Not built

| Idea | Would gain | Why not |
|---|---|---|
| With no ticket, the hello in one datagram and the copies after it | 1.3 ms | quic-go sends nothing in answer to a copy, and nothing new can follow without a ticket |
| The token sent with the bundle's request | About 2.5 ms, for new chats only | The node would have to remember who has paid, and a veto would cost a token |
| The view and the bundle checked on two cores | 0.7 ms | A wake-up costs a tenth of that, and the run would no longer verify on one goroutine |
| Finer buckets under 8 KiB | About 1 ms | A question's size says most about it when it is short |
