# An answer that costs by the tick

## The problem

Every published figure came from the hash engine. Behind a mock of vLLM at 50 tokens a second, `3c689641` spent 37 ms of the fabric's CPU on an answer of 800 tokens, and 29 of those in the node.
The node woke for each token, parsed its event by reflection and encoded it again, though output leaves only every 150 ms. A token of four letters reached the phone as 310 bytes.
Flushes of 2 KiB fit no datagram, so they all took the link.

## The method

[`experiments/model/bench.py`](../experiments/model/bench.py) runs a real fleet with one node before [the mock](../internal/testkit/mockvllm), and checks every answer. CPU is each process's own clock, less the idle fleet's.
`options.sh` builds a node for each option. [Performance](../docs/performance.md#a-models-answer) has the result beside `3c689641`, and each role's floor.

## The options

These ran on a guest of 32 cores with no other work, several fleets at a time, each on four cores with its 400 phones. Cells give each run. Only the first row has the two extra inferences of `3c689641`.
The bytes are from single runs on another guest, with IP headers. There reads were often late, and two whole events in one flush double an earlier phone's padding for good. With none late it would be about 90.

| 800 tokens | The node, ms | Node, gateway and relay, ms | Bytes a token to the phone |
|---|---|---|---|
| `3c689641` | 32.0; 24.6; 28.0 | 42.5; 31.6; 36.0 | 309 |
| Phrases, and no reflection, but a read for each token | 19.8; 16.8 | 26.8; 22.1 | |
| That, with `stream_interval` 8 | 5.8; 4.9 | 13.0; 10.4 | |
| Phrases and a read a tick, with each event parsed by reflection | 10.9; 11.2 | 17.2; 17.8 | |
| That, with events joined before they are parsed | 7.2; 7.8 | 13.7; 14.6 | |
| That, with no reflection for an event that has the last one's frame: **shipped first** | 6.4; 6.5; 6.3 | 12.1; 12.2; 12.1 | 55 |
| The same for a phone of `3c689641`, so with no phrases | 6.6; 6.9 | 12.9; 13.3 | 136; 159 |
| The first of those two, with `stream_interval` 8 too | 4.7; 4.6 | 10.3; 10.8 | |

So the aims of 0.2 for the node and 0.3 for all three were just missed there, at 0.23 and 0.34, and the last row would meet them. Its gain is the kernel's, which frees a buffer for each event that the node reads.
In a profile a third of that was waking the mock, since Go's poller waits for room on every socket.

**The node reads once a tick, and joins.** It wrote *phrases* too, which are control bytes for an event's frame, [until an audit of sizes](#sizes-by-construction). It does not send `stream_interval`:

- The interval is a number of tokens, and the tick is a time. Eight tokens take 1.6 s on a slow model, and at 50 a second they wait 70 ms more on average.
- vLLM sends only the very first token at once. If that is `<think>` or the start of a call, the first output waits for eight more.
- llama.cpp has no such field, so the node needs its own pacing anyway.

Those waits are the user's, and 1.8 ms of a core is little beside 16 s of a GPU's slot. The field would also spare vLLM's own API process, which we did not measure.

## How it works

| Question | What ships, and why |
|---|---|
| Who reads? | The answer's own goroutine, 20 ms before its tick. Reading on the wheel would save that wake-up, but a costly answer would then delay the others' chunks |
| Why 20 ms? | It was 10, which is just the slack that a node gives its timers, while the wheel's timer is exact. With one answer open, 20 of 104 reads then came after their tick, and their tokens were two paces old on leaving. With 20 ms, side by side, none did. The table above was measured with 10 |
| Why leave Go's poller? | It wakes a thread for each of the server's writes, even if no goroutine waits |
| Does an answer's end wait for a tick? | No. The poller holds an epoll instance that watches only for the hang-up. A prototype without that kept the slot for up to a tick more, and would have delayed whole answers as long |
| And the first output? | Reads are paced only once something has left. A whole answer with stop strings is never paced, since any token may end it |
| A very fast server? | A socket holds about 200 events, so the node sleeps less once it finds over 16 KiB |
| Which events are joined before parsing? | Neighbours that differ only in their text and in the numbers after it. A token that could end a stop string ends the run, so the usage stays exact. Events with `logprobs` are parsed singly |
| Why join again after parsing? | Otherwise a stop string's letters, or the start of a call, would decide how many events a flush has, and so its size |
| Why were phrases control bytes, and no format of deltas? | The phone's part was a table and a loop, and what it expands is the old stream by construction. An old node's stream has no such bytes, so the response needs no flag. A compressor's sizes would follow the words |

llama.cpp's two kinds of event take the same path, and `TestTheEventsOfARealLlamaCppAreJoined` shows that they are joined. We could not time it at 50 tokens a second.
On busy cores SmolLM2 wrote 5 a second, which is under one a tick and leaves nothing to join. In one run of `llama:1` the node then took 171 ms for 300 tokens, against 152, and the phone got 146 KB, against 275. With four streams, every answer timed out under both versions.
A second try used the model cut to one layer, in 16 bits and in 8. With one thread, neither version's node had ended its start-up after three and a half minutes, or so it seemed.
The server's list of slots later showed one question after another, each cancelled after about 85 tokens. The node had long been up: those were `blindlot up`'s own, which gave a model 3 s for its first word, and got none. A model that reasons for longer would have been held up likewise. The node's sign of life now does, and that fleet starts and answers.
**The rows of llama.cpp are still unmeasured at that pace.**
We blamed the busy cores, and that was wrong. On a guest of its own, with the case's one thread, the model still wrote 4 to 6 tokens a second. In three runs of `llama:1` on `8d4088b7`, in turn with v0.6,
the node took 156, 171 and 273 ms against 127, 125 and 236, and the phone got 803, 806 and 1,061 bytes a token against 791, 789 and 1,055. **So a stream that slow gains nothing, and costs the node a fifth to a third more.**
The host was contended in the third pair. With one stream, the gateway's and the relay's figures were lost in their idle work.

## Sizes

Padding still never shrinks. We first took one small event a tick to hide at least as much as before, and that was wrong. The one step from 256 to 512 then comes at the first tick with enough letters.
[`sizes.py`](../experiments/model/sizes.py) estimates the bits that the sizes tell of the words, among 200 answers with the same timing. So 7.6 means that all differ. Cells give the mean and the worst over the lengths of the model's name.

| Tokens a second | `3c689641` | An event a tick | With phrases | Either, padded by 8 bytes a token |
|---|---|---|---|---|
| 5, 20, 50 or 200 | 0 | 0 | 0 | 0 |
| 100 | 0 | 1.2; 5.8 | 0 | 0 |
| 150 | 0.2; 7.6 | 0.1; 1.0 | 0 | 0 |
| 400 | 0.3; 7.6 | 0 | 5.6; 5.6 | 0 |
| 500 | 0.2; 7.6 | 2.8; 5.8 | 0.1 | 0 |

**Eight bytes a token was right only for English.** A token of Hindi or Thai can average 10. These are the same figures when half of the answers are in such a script (`sizes.py scripts`):

| Tokens a second | `3c689641` | Phrases, and 8 bytes a token | 16 bytes, with or without phrases |
|---|---|---|---|
| 5 to 100 | 0; 0.2 | 0 | 0 |
| 130 | 1.1; 4.4 | 3.5; 3.5 | 0 |
| 150 | 0.2; 4.3 | 2.4; 2.4 | 0 |
| 180 | 0 | 1.3; 1.3 | 0 |
| 300 | 0.4; 4.3 | 3.1; 3.1 | 0 |

So a flush counts for at least 16 bytes a token. That is a floor for the whole flush, and no sum over its events, so the least room still holds the 15 tokens of a late read at 50 a second. Three more things showed:

- A call's ID and name, beside the answer's head, took the first flush over 256 bytes, and so every later one. Words did not. Such an answer now begins with its role alone. Its end comes no later, since that waits for a tick anyway.
- Tokens that the node had held back, such as a call's start, all counted in the flush that freed them. They now count for nothing, as when they made no event.
- Log probabilities had lost the frames that dulled their sizes. They count for those frames again.

Letters then showed only where a tick's tokens averaged about 15 bytes, and sizes showed whether a phone asked for phrases.

## Sizes by construction

Someone who wrote none of the above checked it against the rule that sizes reveal no more than in `3c689641`. It failed in three ways, and the tests had been fitted to each:

| Leak | `3c689641` | How the tests missed it |
|---|---|---|
| One tick of long tokens, such as a table's rule of 64 dashes each, doubled the room for good. At 100 tokens a second that took 16 bytes a token | The frames left about 65 bytes a token of slack at that pace | Words had at most 14 bytes, and a call's were cut to 9 |
| Over 40 tokens a tick take several reads, and each read's event counted a frame. A server's events are larger for calls, so an earlier phone's room at 94 tokens a tick was 4,096 for a call and 2,048 for words | A call's own events were larger too | The loop stopped at 40 tokens without phrases |
| A gateway saw by the room of 256 that an app was new, and a node saw it by the request's field. The threat model promises that nothing marks an app's version | No such mark | Each form was compared only with itself |

A test of flushes had also been narrowed, from no growth up to 20 tokens a tick to none before the last flush up to 16.

A weight that is only a floor cannot mend the first, since some token is always longer. **So the room is now a function of the counts of tokens, and output that does not fit waits for the next flush.**

| Option | Bytes a token | Verdict |
|---|---|---|
| 32 bytes a token, with phrases | About 90, by calculation | It moves the edge, and keeps the mark |
| Phrases, padded as if there were none | About 90 | It keeps the field that a node sees, and saves nothing |
| A room of 256 for all phones | 55 | An earlier phone's frame leaves about 40 letters a tick, so its answers would lag |
| **No phrases, and output that waits** | 93 | Within the target of 100. The further aim of 60 is given up for the promise |

- A count that one flush cannot hold is carried too, and the room grows only at twice its size. Two events in a flush used to double an earlier phone's room for good, which is why it got 136 to 159 bytes a token.
- A flush counts a frame for every 16 tokens, which is more than its reads can make. Events still count where they outnumber that, as when a system cannot pace its reads.
- English never waits, as words, reasoning or a call, at 1 to 130 tokens a tick. A table's rule waits a tick or two. An answer that averages over 16 bytes a token for long can fall behind its model, and its last flush then shows by how much. That is the one leak of letters left.
- An answer that begins with a call no longer sends its role a tick ahead, so the call's name comes up to 150 ms sooner.

Phrases are in commit `ac64f9eb`. The controller's figure of open contexts was checked too, and stays. Resting needs it, it has noise and steps of 16,384 tokens, and the same operator's gateway sees each request's size to a quarter.

## The phone

We expected a seventh of the events to halve the phone's CPU. **A phone in a process of its own took more.** A profile showed about 70% in the scheduler and the kernel's wake-ups, and 8% in parsing.
A tick had been two packets, which quic-go acknowledges at once. It was now one, which it acknowledges 25 ms later, in a second wake-up.

| Go client, 800 tokens, on a busy guest | CPU, ms | Times that a thread slept |
|---|---|---|
| `3c689641` | 77; 80 | 1,580 |
| One event a tick | 95; 96; 97 | 2,390 |
| That, with `GOMAXPROCS=1`, which is not a library's to set | 69 | 1,290 |
| With quic-go changed to acknowledge each packet | 65 | 1,440 |
| With the relay skipping a packet number before a lone packet: **ships** | 56 | 1,320 |

On the quiet guest that is 61 ms against 76, so **the aim of half is missed** for every client.
What is left is about twelve sleeps a tick: a packet passes through quic-go's three goroutines, the client's two and the app's, and Go's monitor thread polls meanwhile. Each is costly on a virtual machine.
Halving that takes a phone with one loop, or a slower pace. In the npm package a third of the time was V8 compiling in the background.

### Fewer wake-ups

In a profile of the Go client a quarter of the time was Go's monitor thread, which any ordinary system call wakes. These ran side by side on a very busy guest, one run each:

| 800 tokens: ms, and times that a thread slept | Go | The proxy |
|---|---|---|
| `3c689641` | 84; 1,604 | 90; 1,823 |
| Before these changes | 85; 1,440 | 93; 1,606 |
| + datagrams read and written by raw system calls | 73; 857 | 87; 1,486 |
| + one processor, for the proxy | | 71; 1,090 |
| + the proxy's own writes raw too, and events parsed only on demand. A later run, in which `3c689641` took 85 and 84 | 71; 880 | 57; 611 |

The proxy goes to one processor a second after its last request came, so no first token waits for that. The raw calls are package `direct`, which the proxy and the bindings for Kotlin and Swift link, and which does nothing but on Linux and Android.
**The root Go package does not link it,** since its 56 lines would take that front over the phone's limit. It would gain about 15%. No Android device was timed.

Half is still missed, at 0.62 for the proxy. It sleeps six times a tick, and its profile is flat: 29% in the scheduler and its poll, 24% in quic-go's loop, and 17% in its three system calls.
A tick costs 0.4 ms, since every cache is cold after 150 ms. Only fewer ticks would halve that, and the pace is the user's wait.

## Where the node's time goes now

On four cores of a busy guest the node takes 0.29 of the last release's CPU, and the three roles 0.40, where a quiet guest gave 0.23 and 0.34. The larger chunks are not the cause: one run there had 7.9 and 13.4 ms just before them, and one 7.5 and 13.0 just after.
The same code on a quiet guest of 32 cores took 0.14 and 0.25: the node 6.1, 5.8 and 5.4 ms, against 49.0, 40.5 and 40.7. The ratio moves mostly with the older node, which takes 25 ms on busy cores, perhaps since it then finds several events in each read.
`seat-pause` ran twice more with the present chunks. With all cores of a busy guest, none of 2,000 answers broke. With everything on four shared cores, first tokens took 21 s, and 439 ended `interrupted` because their node no longer held them. The phones were probably starved for longer than a node waits, which we did not trace.

| Of the node's 7.4 ms | Share |
|---|---|
| The kernel's read of 800 events, each a buffer of its own. Over a quarter of that wakes the mock, whose poller waits for room | 34% |
| The rest of reading: HTTP's chunks, the timer, and the check for a hang-up | 12% |
| Parsing, joining and writing events | 17% |
| The tick: sealing and sending | 14% |
| The question, the scheduler and the collector | 23% |

The kernel's part alone is 0.10 of the last release, so 0.06 is out of reach while the server writes an event a token. The floors of all three roles come to 0.22.
Reaching 0.2 would take a third off the node, and no other item is over a sixth. `stream_interval` remains the one thing that meets both aims, and still loses for the waits above.

## Tools and photos

Twenty strict tools cost the node 28 ms, where `3c689641` took 9, since [it now writes vLLM's grammar](vllm-gets-the-nodes-grammar.md). Half of that went to the states of objects with optional properties.
Keys made without package `fmt`, lists in place of small maps, and looking a rule up before making its closures cut `BenchmarkTwentyTools` from 24 ms to 14, and from 5.1 MB of garbage to 2.9. An open answer keeps 400 KB for its tools, where it kept 690.
The grammar has the same size. The rest is spread over four readings of each schema and the grammar's 54 KB. A cache shared by chats would remove it, and would let one chat confirm a guess at another's tools.

A second pass cut its allocations from 61,600 to 38,900. An object's states share one scratch, a property's values and its piece of grammar are found once, and the check reads each schema once.
In single runs the node's CPU for such a chat fell from 14.9 ms to 12.2, against 3 with no tools. The first token is now 13.7 to 18.1 ms behind the bare server's, so **the aim of 15 is met in one run of three.** The 29 to 34 ms before were from busier cores: the old code gave 19.7 on these.
What is left is the grammar's 640 states, at a third, and three readings of each schema, at a quarter. Fewer states would let a model repeat a property. A real vLLM then compiles that grammar for 290 ms, which dwarfs all this.

A JPEG of 270 KB took 6.6 ms to check. A table of 10 bits and a loop that keeps its word in a register take 4.0. Each turn still checks the chat's photos again.
