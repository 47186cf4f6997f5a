# Who takes a relay's turns

## The problem

[On loops](relay-loops.md) a relay took 1,455 µs an answer, where `68e117b` took 2,080 and [the floor](where-the-cpu-goes.md) was 650. We aimed at 900, and at twice that release's questions on a core.

**One core now carries 1.3 to 1.6 times that release's questions with under 1% unanswered, so twice was missed.** Its p99 wait at 600 a second is 20 to 26 ms, where the release's is 67 to 190.
An answer takes about 750 µs on a full core, and 1,000 to 1,100 on one that is 60% busy.

## What woke the threads

A thread was put on a core ten times an answer. Reading the runtime beside the profile gave three causes. We did not count each.

| Cause | Change |
|---|---|
| A link's reader handed every chunk to the loop's goroutine | Whoever brings an event to an idle loop takes its turn. A first byte now crosses the relay on one goroutine. Only a burst is handed over |
| Each turn moved a read deadline, and each request set one or two of Go's timers. The runtime wakes a thread to watch a timer that has moved | A loop has a timer descriptor, which may ring 2 ms late. Heartbeats and gathering use the loop's timers |
| Go polls every socket for writing, and Linux signals that after each datagram sent | The socket is in a set of its own, for reading only. That also saves the read that found nothing |

Three more changes came with those:

- A reply's full datagrams leave as one message (`UDP_SEGMENT`).
- A gateway's tick brings hundreds of chunks. They leave 16 connections a turn, and newer work goes first.
- After 0.5 ms of a burst the loop parks for a moment, since `runtime.Gosched` does not poll the links. Its gain in waits was not measured alone.

## Each change's gain

These are from a Zen 5 guest whose load average was 70 to 120. Two relays of different builds served one drill of `peak.json`, side by side, once a row.

| Questions a second for each | Before: µs, packets, times on a core | After |
|---|---|---|
| 250 | 1,282; 31.6; 7.9 | 1,139; 25.0; 7.9 |
| 500, under `perf` | 1,494; 38.5; 7.0 | 1,061; 27.0; 3.5 |

**Two copies of one build differed by a fifth in that set-up,** so these show little more than the direction. Six runs that were to time the loop's change apart from the rest were discarded: the machine starved them, and in five most questions failed.
So the next table has only shares of two profiles. The first totals 1,745 µs and the second 1,031, and the machine's speed differed between them.

| Change | What it acts on | Before, µs | After |
|---|---|---|---|
| The three causes above | The scheduler | 225 | 68 |
| No read that finds nothing | Reading datagrams | 106 | 55 |
| Each loop remembers phones' parsed heads | net/http's parser | 47 | About 4 |
| A handshake's stack grows once, at its start | Copying stacks | 22 | 18 with 5 KB. In a later pair 7 with 12 KB, which was kept, and 12 with 24 KB |
| An HMAC with no garbage, pooled requests, and a connection's few packets and streams in its own record | Allocating | 98 | 56 |
| Uploads go on in pieces of 33 KiB, not 17 | Writes to links | Not timed | |

Remembering heads won over a parser of our own because TCP and QUIC still share every check.

In the run at 60,000 a second, on other machines, a relay took 1,018 µs. That build lacked the parking, the 12 KB and the 33 KiB.

## One core at saturation

`experiments/relay/saturate.py 225 1725` raises `peak.json`'s rate on one relay that has one core. A quiet 32-vCPU Zen 3 guest ran `68e117b` and `0b7f84cc` in turn, three times. Some 4% of phones leave, and are not counted as answered.

| Offered | `68e117b`: answered | Warm p99, ms | Busy, % | Now: answered | Warm p99, ms | Busy, % |
|---|---|---|---|---|---|---|
| 300 | All 281 | 16; 13; 17 | | All 281 | 15; 14; 13 | |
| 450 | All 427 | 107; 136; 135 | | All 427 | 14; 15; 13 | |
| 600 | All 579 | 124; 67; 190 | 85; 89; 92 | All 579 | 21; 26; 20 | 65; 61; 57 |
| 750 | All 725 | 1,702; 172; 729 | 91; 94; 95 | All 725 | 32; 33; 35 | 78; 72; 60 |
| 900 | 420; 488; 404 | | 98 | 859; 861; 861 | 91; 38; 40 | 87; 76; 70 |
| 1,050 | 391; 178; 308 | | 92 | 968; 967; 972 | Failures; 1,048; 42 | 86; 88; 82 |
| 1,200 | 981; 1,093; 1,008 | | 98 | 1,161; 1,140; 1,156 | 99; 1,550; 356 | 95; 90; 93 |
| 1,350 | 701; 637; 425 | | 98 | 1,225; 1,222; 1,240 | | 97 |
| 1,500 | 953; 1,108; 836 | | 97 | 1,300; 1,272; 1,350 | | 99 |
| 1,650 | 1,213; 1,323; 1,065 | | 98 | 1,248; 1,309; 1,378 | | 97 |

Over the last four rows the release answers 945 a second and this version 1,250, which is 1.3 times. An overloaded relay of that release sends phones to TCP.

Two things qualify these figures:

- Each commit ran with its own drill. The new light phones share sockets, and cost a relay only 0.76 to 0.79 of what real phones do. On the other side, TCP's acknowledgements and uploads are received on the sender's core, which favours the release.
- An earlier set ran from 500 to 2,900 a second, with these changes but the older light phones and the older admission. It lost: 2 to 3% were unanswered at 600, and in overload it answered 530 to 930, where the release answered 780 to 1,200.
  The release too failed from 600 there. We do not know how much of the difference is the admission, the phones or the steeper rise.

## What is left

The floor of 650 µs assumed 30 packets an answer, so it is now a little lower. Handshakes are a quarter of the rest, and most of that is inside `crypto/tls`. An answer's 17 chunks, and their acknowledgements, are a packet each.

## Wrong guesses, and what was not built

- **That cold memory makes a chunk dear.** With the caches emptied, QUIC's core takes 1.7 µs to send one and 2.2 to take its acknowledgement. Fetching a burst's connections ahead cut the first to 0.9, which is 14 µs an answer.
  That needs `unsafe` on the ciphers' memory, and was [taken up only later](relay-tail.md). An answer is still four records, and not one.
- **Links owned by each loop** were not built. A reader that takes the turn removes the same hop, and keeps one link for all loops.
- **Fewer acknowledgements and heartbeats** would save about two packets an answer, and phones judge a relay's health by them.
