# An open chat lost its seat to other requests, or to a chat that opened alike

**Found by** independent tests of the phone's guards and of the phone's side, by models.

**How it showed.** After 1,030 lone requests, 11 of 12 open chats went on at another seat. And when the app was killed during a second chat with the same opening,
the first chat's next turn went to the second's seat, and the second's retry drew again.

**Cause.** The device kept 1,024 chats, under the default quota of 2,000 a day. The mark of a turn with no recorded end weighed as much as an exact answer, and the newer chat won.

**Fix.** It keeps 4,096, and forgets chats of one turn first. An exact answer beats an open mark, unless its chat has already gone on from there.
That alone would let a seat that once gave a common answer take the chat whose stream a gateway keeps open. So the client records what the app has read of an open stream before it matches a later turn.

**Tests.** `draw.TestAnOpenChatOutlastsADaysQuotaOfOthers`, `draw.TestNoQuestionWaitsForRoomAmongChats` and `draw.TestAChatThatBrokeOffTakesNoOtherThatOpenedAlike`.
`draw.TestAChatIsKnownWhileItsAnswerHasNoRecordedEnd` asserted the old order, and was split into an open stream and a dead process.

**Costs.** The state of a proxy with over 4,096 chats an hour grows to about 650 KB, from 120 KB, and each question saves it at least twice. That size is computed.
