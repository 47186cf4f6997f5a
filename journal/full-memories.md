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

## What a second tester found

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
