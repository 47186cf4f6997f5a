# One state machine for a question

## The problem

The released client had grown by one mechanism for each failed drill: 10 failure detectors, 8 ways to send again and 8 brakes. They existed because sending again was
expensive. A second copy cost a token or ran the question twice, so the phone checked a relay on the side before it dared to leave. It still broke 9,724 answers in three
faults, and its p99 added wait on a 60 ms link was 260 ms. [Resuming](resuming.md) makes every message harmless to repeat, which removes the reason for most of that.

## Shape

| Option | Outcome |
|---|---|
| One blocking step at a time: `act = Next(do(act))`, with hedging inside `do` | Dropped on paper. A view, a bundle, a part and an issuer overlap, and an old message may deliver while a new one is being sealed. The hard part would again be outside the machine |
| The app's `Read` drives the loop | Dropped on paper. It saves a goroutine, but an app that reads slowly would not resume within the node's 8 s |
| **A machine that returns one action at a time, and a driver with one goroutine. Requests only move bytes** | Chosen. Every decision is in `internal/phone/question`, which scripts and a fuzzer drive with no clock. All verifying, storing and sealing is on one goroutine |

The machine is given the view's age and the budget at every step, and does not remember them. Other questions change both, and a phone's wall clock jumps when it sleeps.
The draw is an action of its own. The old client made it inside the view's write to save a sync; a warm question now draws in its first write anyway.

## What each part gains by itself

`mobile.json` at `small`, its first 60 s with no faults, text on the 60 ms link. One run each on one virtual machine of 8 cores, where a bare round trip's p99 was about 5 ms. Added wait in ms.

| Build | Warm, unprepared: median | The same, over 8 KiB | Stale, unprepared: median | p99, warm | p99, all |
|---|---|---|---|---|---|
| **As shipped** | 79 | 68 | 143 | 85 | 146 |
| No draw ahead of the view | 140 | 129 | 142 | 145 | 146 |
| No draw from a pushed view | 80 | 70 | 206 | 87 | 211 |
| No early part | 78 | 79 | 142 | 84 | 145 |
| An early part from 3,900 bytes | 78 | 68 | 142 | 85 | 145 |
| An early part from 1,850 bytes | 78 | 68 | 142 | 83 | 145 |

The early part gains large text 11 ms, and moves no p99: QUIC's first flight already holds 40 KB. A lower threshold gained 2 ms at most, for about 3% more CPU, so it stays at 8 KiB.
For photos, the p99 was 250 ms while only unprepared ones had a part, and 257 with none. It was 162 ms in a later run, once every body over 64 KiB went as a part; other changes came between the two.
The drill does not call `PrepareChat`, which uploads while the user types.

On `chats.json`, a later turn with no connection took 13 ms at the median and 16 at p90. Without the relay's guard, so with a view fetched after 25 s, it took 14 and 80.

## Silence

A request is doubted after the gap that its servers may leave, plus 50 ms and two trips. That one rule is the hedge, the resume and the failover.

- **It costs something.** The old client asked for a receipt, and left a paused relay after 5 ms and three trips. The first sign on a kept connection is now the relay's heartbeat, so it takes 300 ms
  and two trips. Text in `mobile.json`'s faults has a p99 of 506 ms. A receipt might take that to about 260, for a packet a question, and would still miss the stretch goal of 200. It was not built.
- Silence is never held against a seat. On a slow link it cannot be told from an upload, and a redraw is too dear for a guess. Gateways refuse a dead seat, and the manifest drops it.
- A relay's heartbeats first counted only as long as the body would take at 12 KiB/s. A 300 KB photo at 6 KB/s then never arrived: its copies shared the uplink. The limit is now under the slowest rate that a relay bears.

## What the drills changed

| Seen | Cause | Change |
|---|---|---|
| 3 of 168,349 questions read bytes that were not theirs, on a machine with no CPU left | At the deadline, one piece was dropped and the next passed on, just ahead of the error | Nothing follows a dropped piece. A test races the two |
| `overload.json`: a refusal took 10 s at p99 | A question that had drawn ahead counted as let in, and kept trying | It may be turned away like any other, and keeps its tie. 115 ms |
| A 161 KB turn used four tokens in 3.5 s on a starved host | Each hedge was told that its token was spent, by its own slower copy | It waits for that copy, eight times as long with each token |
| `relays-in-turn.json`: two photos of 700 KB failed on a 450 kbit/s link | A lost connection cost the token and a whole new upload, and a resume could wait behind the upload | A body over 64 KiB always goes as a part, after its message, and survives a restart |
| A zone cut at 6,000 a second, with relays short of CPU: some questions waited 30 s, and long answers missed their deadlines when asked again | Waits for overload doubled without end, for seated questions too. A lost answer took 8 s to fail. No failure of the path fetched a view | The least wait stops at 4 s, and holds only before a question is let in. An evicted seat is given 4 s. A message after a failure asks for the view |
| A question ran twice on one node | It left a seat that seemed dead, came back, and was sealed under a new secret | A question keeps one secret for each seat |
| A device with a view 6 s old sealed under it, after refusing a newer one | 25 s had not passed | A refused view outranks an older one |

## Overload

Questions no longer share a refusal, so 20 at once on one device make up to 60 requests where they made 5. Sharing it needed two of the eight brakes, and could shut a device out after the overload had ended.
A relay that resets a handshake cannot say how long to wait, so the least wait doubles. With that and no QUIC while strained, `surge.json` went from 16,600 answers to 19,900 on an 8-core machine.
With waits four times as long while strained, and no view on retries, it answered 23,000 to 25,800 and passed two runs of three. The release answers 30,200 there and passes.

`faults-in-overload.json` still fails on that machine: 11,900 answers against the release's 25,900, and 2% errors after the overload (limit 0.1%). The generator runs out of CPU and of its
20,000 open files, so the run does not show how much is the product's. TCP alone gave 11,950, so [QUIC](quic.md) is not the cause.

## Wrong guesses

- That it would be smaller. The aim was 3,000 lines in place of 4,757, and it is 5,400. The machine has 1,600. Retrying did shrink, but chats, parts, drawing ahead, unproven views, stock relays and version 1 came on top.
- That a gateway's `token-spent` is rare enough to obey at once.
- That the body and its key should share one stream. A part of its own survives a lost connection, and keeps every hedge small.
