# The drill through the real model engine

## The problem

Every headline figure came from the drill's own engine, which hashes and is asked for its text at each tick. Users run the model engine, which parses each chat, and reads a server's stream.
A bench of one node showed that engine costing sixteen times as much, and no drill could have seen it.

## What plays the model

| Option | Verdict |
|---|---|
| The mock inside the node's process | Its CPU and its goroutines would be the node's, and no platform would launch or watch it |
| The mock's own orders: a length and a seed at the end of the last message | The answer would be right even if the engine had dropped the whole history. It has no time to first token, and no cache |
| **The mock as the platform launches vLLM, with a script of the drill's** | The answer follows from a digest of every message that reached the server. The drill's own binary is the server, so a host needs nothing more |

The hash engine puts its seat and the time of each flush in the events' IDs. The model engine rewrites those, so the mock puts them at the start of the text, once, with the time between tokens.
The phone then knows when each token was made. A chunk's delay is that of its oldest token, so it includes the node's pace, and it does not depend on how a release divides its events.

The checker needs each node's note of the token and key of what it opened, which only an engine sees. So the drill's nodes wrap the product's engine, and add that note.

## Against an earlier release

The drill links the servers, the node and the client, so an old release could be timed by porting this drill to it. That would have to be done again for each release.
Since the answer needs nothing of the node's wrapper, `--programs` runs a release's own `blindlot` and `blindlot-node`. The price is that those nodes take no notes, and that the phones are today's.

## The workload

Seven in ten answers are those of `peak.json`, with a median of 140 tokens. Three in ten reason, with a median of 792 and a cap of 12,600. At 50 tokens a second that is about 12 s an answer,
and 700,000 open streams at 60,000 a second. Four in five turns go on, after 1.2 s at the median, as in a loop of tools. A turn adds about 7 KB, so later turns near 25 KB once the chats have aged.
People's gaps of minutes are capped at one, or no chat would have a later turn within the run. Reasoning is played as text, so it goes back with the history, which a real app would not send.

## Figures

`experiments/model/cut.py` played 8 nodes at 55 chats a second, half of them from light phones, on 20 cores of a guest whose other 12 played another drill. Every answer was right.

| Run | Warm p99 with no link, ms | Later turn's p99 at 60 ms | A chunk's p99 | Control's p99 | µs an answer: node | Relay | Gateway | All roles |
|---|---|---|---|---|---|---|---|---|
| Quiet | 17.5 | 49.7 | 316 | 6.0 | 6,617 | 3,670 | 1,918 | 15,910 |
| The guest's cores waited 916 s for their host | 117 | 105 | 356 | 39 | 8,837 | 4,928 | 3,160 | 22,790 |

**The first comparison with `3c689641` failed.** All three of its runs, and the third of this version, were ended at a limit of 125 s, and left no report. The likely cause is a long answer that began just as the phones were told to leave, which can hold a cut up for 80 s more.
Give it 200 s. The only pair is two runs of 20 s on three overloaded cores, with answers capped at 300 tokens: the node took 20,500 µs an answer on `3c689641`, and 10,700 with paced reads.

The node is the largest part. In a profile at 150 open answers a node, reading the server's stream was 41% of its time, the pacing wheel 16%, and the runtime's monitor thread 10%. System calls were 31%.
A chunk's oldest token was 316 ms old at p99, which is two paces. It was 210 ms in a run of `small`. Reads [were missing their tick](answers-by-the-tick.md#how-it-works), by the slack of the node's timers. These runs came before that was mended.

## Beside `3c689641`

The same cut then ran with a guest of 32 cores to itself, at `eaa4a23f`, in the order of these rows. Each run took 82 to 99 s, and answered 2,957 to 2,992 questions. Another 1,516 to 1,547 phones left, most of them at the cut's end. None failed, and no promise broke.
[Performance](../docs/performance.md#chats-through-a-model) has the waits.

| µs an answer | Node | Relay | Gateway | Issuer | Ledger | Log | Platform | All roles | The mock | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `3c689641` | 54,500 | 4,484 | 2,841 | 1,122 | 1,532 | 815 | 340 | 65,660 | 28,870 | 3.2 |
| `eaa4a23f` | 6,759 | 3,851 | 2,005 | 1,202 | 1,134 | 1,350 | 276 | 16,620 | 19,170 | 1.7 |
| `3c689641` | 69,950 | 5,416 | 4,016 | 1,454 | 2,445 | 1,214 | 674 | 85,230 | 32,260 | 27 |
| `eaa4a23f` | 5,903 | 3,315 | 1,729 | 1,057 | 980 | 1,111 | 235 | 14,360 | 16,630 | 0.9 |
| `3c689641` | 48,670 | 4,051 | 2,482 | 1,041 | 1,381 | 726 | 310 | 58,690 | 26,140 | 0 |
| `eaa4a23f` | 6,497 | 3,684 | 1,906 | 1,124 | 1,024 | 1,189 | 266 | 15,720 | 18,450 | 0 |

In the last pair, which lost nothing to the host, the node takes 0.13 of its former CPU, and all roles 0.27. The old side ran its release's own programs, and the new side the drill's, which also take the checker's notes.

- **The late reads are gone.** A chunk's oldest token is 187 ms old at p99, where it was 316. The old release has 170, so reading before the tick costs 17 ms.
- **A later turn on the 60 ms link still misses its 35 ms,** with 49 to 54. Later turns on both links have a median of 11 to 14 ms. We did not trace the tail.
- **The log costs more:** 1,189 µs against 726 in that pair. We did not trace that either.
