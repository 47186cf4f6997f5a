# A chat with no redraw was stranded for a day

**Found by** independent tests, by a model.

**How it showed.** Chats still failed after 11 to 13 minutes, where ten are promised: in a lost region, at a dead seat that the floor kept listed, and at a seat that had changed pools.

**Cause.** Only a bar in the manifest allowed an overdraft, and no manifest bars the first two. In the third, each new view cleared the bar, since it judged the seat without asking which pool the chat was for.

**Fix.** A tie stores when it first could not pay to leave its seat. Ten minutes later it may overdraw, for its first four moves only: servers can fail a victim unseen, so this must not show a chat to more than five seats.
An answer, a verdict or a move clears that time. Each view now judges a tie by the pools that serve its models.

**Cost.** The device's state has version 6. Servers can now use up the overdraft without a trace in the log. The bound of 8 + n·33/32 draws stands.

**Test.** `simulation.TestNoPhoneIsStrandedWhileASoundSeatCouldAnswer`, `draw.TestTenMinutesOfFailuresOverdrawOnlyAChatsFirstFourMoves` and `draw.TestAnAnswerRestartsTheTenMinutesOfFailures`.
