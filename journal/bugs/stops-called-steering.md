# A user's own stops were reported as steering

**Found by** an independent test, by a model.

**How it showed.** In a healthy fleet, a button with fixed words got `steering-suspected` after its user had stopped five unnamed chats.

**Cause.** A request that could not pay for its draw had the same code as one that the alarm spaces.

**Fix.** It fails with the new code `same-words`, whose advice says that an earlier question was stopped or did not finish. It is `steering-suspected` only while the alarm is raised.

The refusal itself, and the redraws that stops cost, [stay](stops-use-up-redraws.md): each way around them weakens a promise about the draw.

**Test.** `simulation.TestNoPhoneIsStrandedWhileASoundSeatCouldAnswer`.
