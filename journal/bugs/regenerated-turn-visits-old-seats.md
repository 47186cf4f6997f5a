# A regenerated second turn goes, for nothing, to other chats' seats

**Found by** an independent test, by a model.

**How it showed.** Unnamed chats opened with a button's words, and most had no second turn. Each edit or regeneration of one chat's second turn went to the seat of another of those. One chat was read by 14 of 24 model servers.
An earlier soak saw a chat pay to leave its seat at one edit, and go back for nothing at the next. There the other "chat" was its own failed opening, and the second edit fitted both equally.

**Cause.** A chat that waits at a turn comes before a more exact one that has gone on. That is the price of [an earlier fix](disclaimer-attracts-chats.md), and we had not seen that each regeneration pays it again.

**Why it is left.** Two stories give the phone the same requests. Chat W opens, chat A opens alike and goes on, and then comes another second turn that holds A's answer.
In one story A's user has regenerated. In the other the turn is W's: the app rewrites answers, and A's seat has given the text that the app keeps for W.
The present rule shows A to W's seat in the first story. The opposite rule shows W to A's seat in the second, at that seat's choice. To pay for a draw would refuse the fifth regeneration.

**Test.** `scenario.TestKnownIssueARegeneratedSecondTurnGoesToChatsThatOpenedAlike`.
