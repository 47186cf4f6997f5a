# An open chat lost its seat to other requests

**Found by** an independent test of the phone's guards, by a model. Script: `busy-device-forgets-open-chat`.

**How it showed.** After 1,030 lone requests, 11 of 12 open chats went on at another seat.

**Cause.** The device kept 1,024 chats, under the default quota of 2,000 a day.

**Fix.** It keeps 4,096, and forgets chats of one turn first.

**Tests.** `draw.TestAnOpenChatOutlastsADaysQuotaOfOthers`, `draw.TestNoQuestionWaitsForRoomAmongChats`.

**Costs.** The state of a proxy with over 4,096 chats an hour grows to about 650 KB, from 120 KB, and each question saves it at least twice. That size is computed.

**See also** [same-opening-steals-chat](same-opening-steals-chat.md).
