# The approval that admitted a seat never checked its chip

**Found by** an independent test, by a model. Script: `draft-approves-revoked-chip`.

**How it showed.** `approval draft --collateral --add-seats` passed a revoked chip, which then read 7 of 30 questions. It now exits with 1, and names the seat.

**Cause.** The survey took the seats that the manifest lists as live, and no seat outside the roster is.

**Fix.** It also takes each seat that the draft adds.

**Cost.** A seat that is not running yet has no bundle, so admitting it takes `--despite`.

**Test.** `survey.TestASurveyOfADraftChecksEachSeatThatJoins`.
