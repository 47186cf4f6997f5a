# A draft offered --despite for a revoked chip, and that seat stayed in

**Found by** an independent test, by a model.

**How it showed.** The manual says that such seats go out. This one went on serving.

**Cause.** A seat goes out when its platform fails the approval's terms. Neither platforms nor phones see a revocation.

**Fix.** The draft refuses a revoked device whatever the flags, and says to retire or drop its seat.

**Tests.** `e2e.TestAFleetOfChipsIsEnrolledPatchedAndAudited`.
