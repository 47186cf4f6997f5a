# Servers won free draws from a call that read a named answer again

**Found by** an independent test, by a model. Scripts: `not-held-wins-free-draws`, `named-retry-lets-servers-keep-draw`.

**How it showed.** A gateway said `not-held` to each recall, and one question was sealed to 13 of 16 seats with no redraw. By stalling a recall, servers also kept 10 of 10 prepared draws that they liked, and 1 of 22 others.

**Cause.** A recall took its seat outside `Claim`, so it pinned no prepared draw. When it failed, the client began a second call, which found no tie and drew afresh.

**Fix.** A recall is claimed as a retry at its answer's seat, and goes on in the same call if the answer is gone. Its own routing, and the second call, are deleted.

**Tests.** `scenario.TestNoRefusalOfARecallWinsAFreeDraw`, `scenario.TestARecallPinsThePreparedDraw`.

**Costs.** A recall of an answered question pays a redraw to leave a dead seat.

**See also** [the design](../one-way-for-each-rule.md).
