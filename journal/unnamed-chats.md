# No rule for unnamed chats keeps every promise

[One seat a day for each sender](senders-seats.md) has since replaced the matching of words that this entry describes.

## The problem

Identical openings go to one seat while the last is unanswered, since each may be its retry. A seat that breaks them all off is so sent one chat after another, and [keeps the first that goes on](bugs/seat-collects-openings.md).
The victim test could not see that, since all of its chats go on. `scenario/victim_openings_test.go` now plays a victim on 12 seats, 3 of them bad. When one chat in ten goes on, the bad seats read 38 of 40 second turns, where 10 is fair.

## Why no rule can work

Take these requests of one sender: an opening, which seat S breaks off; the same opening, which S ends in any way; a second turn that follows from it. Two stories give the very same bytes at the same times.

- **A retry.** There is one chat. S is honest, and the servers cut its answer because they wanted another draw.
- **Two chats.** The user left the first. S is bad, and broke it off to get a second chance.

The phone must treat both alike, and can do four things with the second turn.

| It | In | This breaks |
|---|---|---|
| Sends it to S | Two chats | The fair share. S had the first chat's second turn too, had there been one, so one draw gave it two chances |
| Draws for free | A retry | The bound on draws. The servers get two for one chat |
| Pays for a draw | A retry | That a retry is free, and a later turn starts at its chat's seat. The budget earns 1/32 a chat, so this soon becomes the next row |
| Refuses | A retry | The same, and the chat is denied though its seat answers |

To take S's first chance away instead, a chat that goes on from its only, broken opening would have to draw or pay, which breaks the same promises. To send the repeated opening elsewhere is to draw or pay for a retry.
So every rule breaks a promise. Only the last two keep all those about the draw.

## What was tried

Each is a patch in `experiments/chats`, and each figure is one run. A quarter is fair.

| Rule for the second turn after a repeated opening | Bad seats break off, and 40 of 400 chats go on | Servers cut honest seats' first tries, in 100 chats | They cut the retry too |
|---|---|---|---|
| **It stays, as today** | **38 read** | 18 read | 27 read |
| It draws for free | 12 read | **47 read, 175 draws** | **39 read, 180 draws** |
| It pays | 0 read, **36 refused** | 26 read, **67 refused** | 2 read, **95 refused** |
| It pays unless the repeat was answered whole | 1 read, **36 refused** | 28 read | 3 read, **93 refused** |

The last was the most hopeful. But a seat that breaks off one opening and answers the next still has two chances, so it would not restore the promise.
And it turns the leak into a denial: a turn that is refused did not end the seat's hold on the opening, so 400 chats made 15 free draws. Ending that hold would spare the later openings, but no turn that follows a broken repeat. None shipped.

## The smaller cases

Each is again two stories with the same bytes.

| Issue | One story | The other |
|---|---|---|
| A chat ends an identical one's retry tie | Chat 1 was answered and goes on. Chat 2 broke after the same words, and its retry must not draw | Chat 1 was left. Chat 2 goes on, and chat 3 must draw |
| Chats that differ only in an edited answer swap seats | The turn is the first chat's | It is the second's |
| A window with a short answer, under a new system message, draws again | It goes on with the chat that got that answer | Another patient's chat opens with the app's greeting, which a bad seat has given as its answer |
| A retry draws if the app read the answer and then dropped it | The app's timer fired | The app asks the same thing in a loop, which one seat must not keep |

For the first, `answered-first.patch` gives the turn to the chat that was answered. Two chats then make two draws. But in the other story chat 2's turn goes to chat 1's seat, and `draw.TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd` failed.
The other three were argued on paper only. The missing reset on a Unix socket of macOS is a different matter, and may be curable. It was not tried, for want of a Mac.

## What is left

All five stay, each with a `TestKnownIssue` in `phone/scenario`. A chat's name is the one fact that tells the stories apart, and a named chat has none of them.
