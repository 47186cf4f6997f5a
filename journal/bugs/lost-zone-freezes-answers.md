# A lost zone froze answers for 16 s

**Found by** an independent test, by a model.

**How it showed.** When a node and a relay died together, 18 of 44 broken answers stayed frozen for over 12 s, where the manual says 8.

**Cause.** After 8 s a resume fell back to the doubled wait for a silent relay. Only a sound relay's refusal ends the call, and that had to wait its turn.

**Fix.** A resume keeps its half second while gateways blame the seat.

**Tests.** `question.TestAnAnswerWhoseZoneIsLostEndsSoonAfterTheWaitForItsSeat`.
