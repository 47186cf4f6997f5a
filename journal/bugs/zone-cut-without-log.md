# With a zone and the log cut off, questions wait for dead seats

**Found by** a reading of the design, and then shown on real processes by an independent test under faults, by a model. **It cannot be fixed while the fair share holds.** Scripts: `zone-cut-without-log`, `known-j16-zone-cut-without-log`.

**How it shows.** A zone is cut off with three witnesses, so no manifest can drop its third of the seats. Of 344 questions from 30 phones, 44 failed at their deadline.

**Cause.** A question that draws a dead seat pays to move. Here each needs half a move on average, or 172 in all, and the phones' budgets held about 130. That accounts for the failures, so little is wasted.

**Why no fix is possible.** Take two histories. In one, a third of the seats are dead and the log is down. In the other all is well, and the relays and gateways show one victim an old view and tell it,
and nobody else, that those seats are dead. The phone gets the same bytes in both, since only witnesses could show that everybody is told the same, and too few of them answer.
If it gets every answer in the first, then in the second all its questions go to the two thirds that the attacker chose. That is 1.5 times the fair share, with no trace in the log.
This holds however the phone decides: by a free redraw, by remembering dead seats, or by a list that gateways sign.

**What helps.** Witnesses that are placed so that no zone's loss leaves fewer than five. The manifest then drops the seats within seconds, and the script's control has no failure.

**Test.** `TestKnownIssueQuestionsFailWhileAZoneIsCutOffWithThreeWitnesses` in `controller/scenario`, which is expected to fail. On the simulated fleet, 40 of 360 questions failed.
