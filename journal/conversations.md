# How a phone knows that a request continues a chat

[One seat a day for each sender](senders-seats.md) has since replaced the matching of words that this entry describes.

## The problem

Each turn of a chat carries all earlier turns. With a draw for each turn, a first message met 19.9 seats in 20 turns, so 3 seats of 2,000 read 2.95% of chats
against a fair 0.15%. The attacker did nothing. A chat must be one draw, and a default cannot ask the app for a chat's ID: SDKs send none.

## Options

| For | Option | Outcome |
|---|---|---|
| What is matched | A hash of the whole history | Dropped on paper. A sliding window, an edit or a trimmed answer makes a new draw |
| | An earlier user turn alone | Dropped on paper. A bad seat can draw "yes" out of a user, and its chat would then attract every old thread that has a "yes" in it |
| | An earlier user turn with exactly the text that was delivered | Dropped on paper. After a cancel the app has kept less than was delivered, and whoever times the stream chooses how much |
| | **The turn with its whole answer, and with the answer's first 0, 8 and 64 letters** | Chosen. Whatever prefix an app keeps has an opening that was marked, and whole answers that open alike are still told apart. Only letters and digits count, and a leading `<think>` block does not, since apps strip those |
| Which chat, when several match | The one used last | Built first. The end of an answer counts as use, and a seat chooses when its answer ends |
| | **The one with the most shared marks, and of equals the one that opened last** | Chosen. Both follow from the app's calls alone. "Hi" twice, with two identical replies, still leaves each chat on its own seat |
| Where a chat's bundle lives | In the stored state | Dropped. It adds 2.2 KB a chat to a record that is synced on every question, and buys nothing: a restarted app has no transport ticket, so it cannot take one trip anyway |
| | **In memory** | Chosen |

A chat and its unanswered questions share one record, the tie. So a paid move takes the chat, its retries and its concurrent turns together, and a later turn can
end the ties of the chat's failed questions. Without that, a bad seat that breaks off its answer to "Hi" keeps every chat that opens so.

## What was checked

A property test plays turns, moves, bars, crashes, draws ahead and time in any order, with chats that open alike, against the bound of 8 + 33n/32 draws.
Another cuts one answer at every seventh byte, inside characters and inside the reasoning, and expects the next turn on the same seat each time.

## Wrong guesses and limits

- A request that carries a tool's result has the same user messages as the one before it, and the first draft took it for a new question. The last user turn now counts as an earlier one if an assistant message follows it.
- If the process dies in mid-answer, only the mark with no answer is stored. An app that kept eight letters or more then starts a new tie. No server can cause that, and storing marks as an answer streams would cost a sync on each question's first chunk.
- The first release's digests covered a chat's whole request, so a chat request that was unanswered at the upgrade is a new question afterwards. Those lasted ten minutes. `Ask`'s digests are unchanged.
