# A full memory keeps its promises

## The problem

With 400 streams of 800 tokens on a node with the default memory, a pause of 4 s broke 117 and 116 answers. The design promises none.
A second fault needed no full memory: after 160 ordinary answers had been read to their ends, a phone that paused during 2.8 MB of embeddings lost them in 8 tries of 8.

Both came from one budget of 64 MiB with one order of eviction. An answer was forgotten as it ended, read or not, while open answers kept chunks that had arrived long ago.
Above half of the budget, finished answers made every open one keep only 256 KiB, which is less than one link's window.

## Options

| Option | Result |
|---|---|
| `answer_mib` of 4,096 | 0 of 400 broken. It only moves the threshold, and one user can still push out another's answer |
| The phone acknowledges an answer's end | Not built. It adds a request to every answer, and released phones never would |
| Hold back a large answer's engine until its older chunks have aged | Not built. Whoever filled the shared budget would lengthen everybody's hold on a slot |
| **Reserve a fixed size with the slot, and evict only what is past its promise** | 0 of 400 broken, with a peak of 222 MB |

The node never learns that a chunk has arrived, so "read" has to be a time: 10 s for a pause and a resume, and a second for each 128 KiB.

**Why 1 MiB.** The engine may be 256 KiB ahead, a flush adds 80 KiB and the last one's padding up to 256 KiB. Those are never dropped. A model's stream makes about 28 KB a second, so the rest covers well over a pause.

**Why `answer_mib` now means the extra budget.** If it stayed the total, a configuration with many slots and the old 64 could not keep the promise, and would have to be refused. With a base that follows from `slots`, no value is wrong.

**What it costs.** A default node may take 400 MiB for answers, where it took 64. It refuses above about 20 answers of 1 MiB a second, where it used to send them and break their resumes.
A user can still make a seat `busy` with tokens: by calculation, answers of up to 8 MiB that stay unread for a minute fill both budgets at 3 tokens a second. Holding all 64 slots with long answers is cheaper, so memory is no new way in.

## The same kind elsewhere

| Table | What one user could do | Now |
|---|---|---|
| Histories | Eight tokens of 32 MiB emptied it | Safe for two minutes, and large ones share half |
| Questions that wait for parts | They held upload memory for ten minutes a part, with no slot. About 140 tokens closed a default seat, by calculation | They share half of that memory |
| Early cancels | 65,536 forged ones put out a true one | An accepted one stays |
| A slow phone | An answer went a minute after its end, while its phone was still fetching it | A resume that has got further renews the minute, but as cache, or one token could pin 1 MiB for hours |

Refusing every new history while the table is full was rejected by calculation. Most histories belong to chats that are over. At 30 questions a second of 50 KB, eviction keeps each for 170 s, and refusal would keep 28% of them at all.

Refusing every new cancel is worse than evicting, too: 6,600 forged cancels a second would then shut out all true ones, where eviction takes 65,536 within one spend. So a cancel that finds the table full is still kept among the newest, and its phone is told to send it again. Released phones do so.

## What a second test found

| Fault | Seen | Now |
|---|---|---|
| A phone that resumed every 7 s and read nothing held a slot with one token, with no end | Still held after 13 simulated minutes | An answer is stopped after ten minutes of waiting for its readers. Each 16 KiB of output takes a second off, so a link of 130 kbit/s never reaches that. Nothing is banked, or a fast start would buy an hour |
| Questions whose parts never came closed the seat to photos. The budget for them protected only questions without parts, and nearly every photo's question waits for a moment | With that budget full, real phones' photos failed with `busy` or cost two tokens. About 70 tokens fill a default node's for ten minutes, by calculation | Those that have waited over 30 s give way, so closing it takes those tokens every 30 s |

Refusals after the spend are rare on a full node: 3 of 594 tokens, at 50 questions a second of 250 KB for 30 s.

## What stays

A flood can put out a part that no question has paid for. The node cannot tell it from a forged one, so the choice is between dropping old parts and refusing new ones.
Refusing would let 1.6 MB a second reserve the whole 64 MiB, and dropping takes all 64 MiB between a part and its envelope. Either costs one more upload and no token. The same goes for a cancel in mid-flood whose two copies are both followed by 65,536 forged ones before the question arrives.

## Wrong guesses

- The first version charged a waiting question 32 KiB and then asked for a whole MiB beside it, so the last free MiB admitted a question and refused it after its token was spent. The table's own tests showed that.
- "Read" was a high-water mark, so a resumed reader could have its chunks trimmed from under it. A resume now moves the mark back.
- Four stories of the phone made a history miss by having another chat push it out at once. They now wait for its promise to end.

## The bounds of each server

These are the bounds that the changes above left.

### A node's answers

A token buys 1 MiB: an answer can always be resumed from anywhere in its last MiB, in which each chunk counts for 64 bytes more. The node reserves that when the question gets its slot.

| Budget | Size | Holds |
|---|---|---|
| Base | 1 MiB for each of twice `slots` plus `queue`, and at least 64 MiB | Each answer's promised MiB |
| Extra | `answer_mib`: by default four times `slots`, and at least 64 | Answers that [linger](../docs/integration.md#apps-that-sleep) or are [named](../docs/integration.md#apps-that-are-killed), up to 8 MiB more of a large answer, and answers that the base has no room for |

An answer that has ended is charged for its true size, and only while it is promised:

| The answer | Is promised for |
|---|---|
| Has all been sent | 10 s, and a second for each 128 KiB, from its last sending. That ends a minute after the answer did |
| Has not all been sent | A minute |
| Was granted a linger | That long too, up to two minutes in all |
| Is named | Ten minutes after its end, from its first chunk |

After that it stays, in room that nothing else needs, until a minute after its end. Each resume that has got further renews that minute, for up to ten.

| What is full | The node |
|---|---|
| Room that nothing is charged for | Forgets answers whose promise has ended, oldest first |
| Half of the extra budget | Keeps beyond an open answer's last MiB only the chunks of the last 10 to 20 s |
| The extra budget | Refuses new lingers and names, says so in the answer, and answers with the usual 8 s. A new large answer is sent whole, and a resume from before its last MiB ends in `interrupted` |
| Both | Is `busy`. Gateways hear of that, and refuse questions before their tokens are spent |

An open answer waits for a slow reader for up to ten minutes, and each 16 KiB of output takes a second off that count. Then it is stopped, and frees its slot.

A default node so sends about 20 answers of 1 MiB a second, or 2,500 of 16 KB. Raise `answer_mib` for more, as for batches of embeddings.
Filling both budgets takes about 3 tokens a second on a default node, which is more than it takes to occupy every slot.

### The node's other tables

| Table | Bound | When it is full |
|---|---|---|
| Slots and their queue | `slots`, `queue` | New questions are `busy` |
| Questions that wait inside the engine | `slots` plus `queue` | The same |
| Questions | `upload_mib`. One over 256 KiB may not use the last eighth, nor one over 8 MiB the last three | Uploads that took over 10 s to bring a sixteenth of what they hold get `busy`, or else the new one does |
| Questions that wait for their parts | Half of that, in the same shares. Each counts for at least 64 KiB | Those that have waited over 30 s get `busy`, oldest first, or else the new one does |
| Parts that no question has paid for | A quarter of `upload_mib` | The oldest goes. Its phone sends it again, for no token |
| Parts that a question waits for | As much again | None goes. A new one is `overloaded`, and its phone sends the question whole |
| Cancels that came before their questions | 65,536, for 10 s | None goes. A new one is told `overloaded`, so its phone sends it again, and is kept among the newest 65,536 of its kind |
| Chats' histories | `history_mib`. Those over 1 MiB share half | The longest idle goes, if it has been idle for two minutes, and its next turn takes one more round trip. Otherwise the new one is not kept, and its next turn is sent whole |
| Envelopes that a key has opened | 524,288 | The key rotates early. None is forgotten while the key opens anything |
| Answers that a stopping node names to the next | 2,048 | Open ones come first. A question that is left out can run again at the next node, for a second token |
| Chats' model servers | The newest 131,072 | An older chat's prompt is read again |
| Datagrams that can be sent again | 4 MiB for each gateway | Further chunks go over the link |

The prompt cache is the model server's, and gives up the least recent chat.

### Gateway

| Table | Bound | When it is full |
|---|---|---|
| Uploads whose tokens have not been accepted | 256 MiB. The last quarter is for those that have shown a sound one | The slowest that has shown none is `overloaded` |
| Resumes, parts and cancels that wait for one node's first word | 2,000 of each kind | A new one is `overloaded`. That takes a node which has fallen behind |
| Bytes that wait for one node's link | 32 MiB | A new large request is `busy`, before its token is spent, and text still passes. At 96 MiB one that is under way ends so too |
| Bytes that wait for any link's peer | 16 MiB | Their sources are held back |
| Requests whose replies are [repeated](../docs/protocol/links.md#what-a-gateway-writes-and-when) | The newest 262,144 | A copy of an older one goes to its node again |
| Pieces that came behind a gap | 4 MiB for each answer | The stream ends, and its phone resumes |
| Bytes of an answer that its relay has given no credit for | 4 MiB, which is four windows | The node has overrun its window, and that stream ends |
| What nodes have sent to a loop that is behind | Their streams' windows. Datagrams are taken while under 32,768 events wait | A datagram is dropped, and its piece is asked for again over the link |
| The log's tiles, as in a relay | Those of its end | Older ones are fetched again |

### Relay

A relay holds no answer, so a phone that it drops resumes through another.

| Table | Bound | When it is full |
|---|---|---|
| QUIC connections | 65,536 for each core | [The address that holds most gives way](../internal/relay/quic/doc.go), or the new one is refused |
| QUIC handshakes | 4,096 for each core | The same |
| Bytes that QUIC holds unacknowledged or out of order | 64 MiB for each core | The connection that holds most is closed |
| Hellos that wait to be judged | A socket's buffer for each core | New ones are lost, and QUIC sends them again. Open connections have another socket |
| TCP connections | 90% of the descriptors | Idle and dripping ones are closed, longest waiting first |
| Requests that are not yet whole | 2,048 | The one that has been silent longest is dropped |
| Uploads that wait for a gateway | 256 | A new one is `overloaded` |
| Tickets that were used | 4 million in each ten minutes | A new ticket is refused, which costs a round trip. None serves twice |
| Counts of sources' requests | 4,096 counters | Sources [share them](../docs/protocol/relay.md#overload) |
