# An answer that came just before the app's limit freed its retry

**Found by** an independent test of the phone's guards, by a model. Script: `late-answer-frees-retry`.

**How it showed.** Servers held each honest seat's answer until 0.7 s before the app's limit. The app, which showed answers slowly, got `interrupted` and asked again. Eight questions met 53 seats, with no redraw spent and no alarm.

**Cause.** The tie ended when the last chunk reached the client, whatever the app was then told.

**Fix.** A question is answered only when the app has been handed the end: see [the design](bad-seat-keeps-every-opening.md). An error that a stream returns later puts the tie back,
and so does a context that ends while the answer is being recorded.

**Tests.** `TestAVictimsHabitsGiveNoAttackAnEdge`, `TestAnErrorAfterTheLastEventKeepsTheTie`.

**Costs.** An app that leaves a stream early keeps those words on their seat, even if the rest had arrived.

**See also** [timed-out-retry-wins-draw](timed-out-retry-wins-draw.md).
