# Chats with a button and notes all go to one seat

**Found by** an independent test, by a model. `dd575e06` has the fault too.

**How it showed.** An app added notes to the newest question only. 20 unnamed chats opened with a button's words, got unlike answers, and went on in turn with "Yes". They swapped seats at that turn, and one seat of 16 read all 20 third turns.

**Cause,** by reading. With the notes, no chat knows a message together with its answer. A match of the answer alone counts no more than the button's words, which every chat has, so the newest chat wins. The step at the third turn is not traced.

**Fix.** None has been tried. A match of the answer alone could rank higher, but a seat chooses its answers, so that needs the attacks on it to be worked out first.

**Test.** `scenario.TestKnownIssueChatsWithAButtonAndNotesJoinOnOneSeat`.
