# A regenerated second turn went, for nothing, to other chats' seats

**Found by** an independent test, by a model.

**How it showed.** Unnamed chats opened with a button's words, and most had no second turn. Each edit or regeneration of one chat's second turn went to the seat of another of those. One chat was read by 14 of 24 model servers.
An earlier soak saw a chat pay to leave its seat at one edit, and go back for nothing at the next. There the other "chat" was its own failed opening, and the second edit fitted both equally.

**Cause.** A chat that waits at a turn comes before a more exact one that has gone on. That is the price of [an earlier fix](disclaimer-attracts-chats.md), and we had not seen that each regeneration pays it again.

**No rule is right for all.** Two stories give the phone the same requests. Chat W opens, chat A opens alike and goes on, and then comes another second turn that holds A's answer.
In one story A's user has regenerated. In the other the turn is W's: the app rewrites answers, and A's seat has given the text that the app keeps for W.
The old rule shows A to W's seat in the first story. The opposite rule shows W to A's seat in the second, at that seat's choice. To pay for a draw would refuse the fifth regeneration.

**Fix.** The first story is plain use, and the second needs a rare app and a bad seat. So A now wins, if it was given the request's whole answer, W was given another, and A's system messages fit no worse.
Two more conditions confine the second story. A must have opened after W, so a seat attracts no chat that opens later. And no other chat may have gone on from that answer, which would show that the app writes it.

**This departs from the design's rule** that the matching of unnamed chats gains no further guess, and that a draw carries on one chat. We judged the old fault the worse.

**What a bad seat gains.** The app must keep in its history a text that is not the answer, and that the seat can foresee. The seat gives that text, and its chat must be the sender's only one on record to go on from it.
It then reads each older chat with the same opening that is still waiting for its second turn.

**What is left of the old fault.** If a chat has opened alike *since*, or the app rewrites answers, or two chats were given the same answer, a regenerated second turn still visits waiting chats' seats.
A second independent test found that a later turn does too, if chats share the user's words of all earlier ones, as after a button and "Yes". One chat met 11 seats of 16.
The fix does not reach that, since a chat records only its first turn as it came back. Nothing was tried. `TestKnownIssueARegeneratedThirdTurnGoesToChatsThatBeganAlike` shows it.

**Tests,** in `scenario`: `TestARegeneratedSecondTurnKeepsItsSeat`, `TestASeatThatGivesWhatTheAppKeepsAttractsNoOtherChat`,
`TestKnownIssueASeatThatGivesWhatTheAppKeepsAttractsChatsThatOpenedEarlier` and `TestKnownIssueARegeneratedSecondTurnGoesToChatsThatOpenedAlikeSince`.
