# 200,000 open chats on one client

**The problem.** The state remembered 4,096 chats, and forgot those of one turn first. So once a proxy had served that many chats of two turns in an hour, every turn of each new chat drew a new seat, in silence:
two named chats of 20 turns were read by 7 to 12 seats of 12. A turn also parsed and stored the whole table, and one sender's 4,096 stopped requests made every other's new chats wait.

| Option | Why not |
|---|---|
| Forget the longest idle chat | It cured that run, and still draws again in silence at a higher rate |
| Let the one record grow | 31 MB, stored twice in each turn |
| A log of changes, with an index in memory | `Storage` can only replace a record, and another process may have written since. A new process would read all of it |
| Derive the seat from the name, and store nothing | Each change of the manifest becomes a free move, which the operator chooses |
| A record for each chat | `Storage` can neither list nor delete |
| **4,096 pages, by keyed digest, beside the state** | Chosen |

The state keeps the ties in flight and the last 64 others, so a phone never has a page. A change first reads the pages of its own request, and afterwards moves up to four idle ties out.
Pages are saved before the state, and the state's copy outranks a page's. So a crash between the saves loses nothing, with no transaction.

For that, each tie needed one key. A tie once held a chat with its unanswered requests, and was found by either. Now a chat and each request have their own, and so chats with a stopped turn can be shelved too.
A request's page also goes by its sender. Otherwise all users' unanswered "Hi" would fill one page, and its refusal would confirm a guess.

A page admits 256 ties, and a sender only while it has fewer there than are free. So one sender gets half, and each later one half of the rest. Only new chats are refused.

## Measured

`BenchmarkTurn` in package `device`: a later turn's two changes of the state, in a real folder that has just been opened again. The chats take turns, and a tenth have a stopped request. One run of 500 turns, on a very busy machine. CPU includes the kernel's.

| Open chats | CPU | Time | Saved | Loaded | Saves |
|---|---|---|---|---|---|
| 1 | 0.6 ms | 1.3 ms | 0.8 KB | 0.8 KB | 2 |
| 50 | 0.7 ms | 1.7 ms | 16 KB | 16 KB | 2 |
| 1,000 | 4.0 ms | 12 ms | 21 KB | 21 KB | 3.1 |
| 20,000 | 2.9 ms | 6.8 ms | 22 KB | 25 KB | 3.1 |
| 200,000 | 4.1 ms | 9.5 ms | 30 KB | 64 KB | 3.1 |

The step past 64 chats is the third save, which makes a new file. After 4,096 finished chats, the two named chats above now keep one seat each.
The cost is bounded, and not quite flat: a page holds 54 ties at 200,000 chats, and at most about 256.

The chats' secrets in memory had the same fault of cost: each turn scanned all 4,096, up to three times. They are now found by caller, and kept in order of age.

## What the tests found, and what is left

- A test plays random requests on a device with a shelf and on one without. They differed: a chat on the shelf stays where it is if another chat moves the request that they share, and has it answered. That shows it to fewer seats, so it was left.
- No manifest is applied to a tie on the shelf. Its ten minutes of being barred start again, and it pays for following a scarce release when it is recalled.
- A page is cleared of ended ties only when it is next written.
- In a browser each lock at first read every record, and pages are never deleted. The 900 pages that one batch of 1,000 named items leaves made a lock take 13 ms in place of 2, in Chromium on a busy machine. A page is now read only when it is needed, and a lock takes 1 to 2 ms either way.
- A page that is damaged loses its chats, which then draw again, and costs the redraws. One that is deleted, or restored from a backup without the state, costs nothing. No server can cause either.
