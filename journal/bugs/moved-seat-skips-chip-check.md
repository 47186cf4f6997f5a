# A seat that changed pools skipped the check of its chip

**Found by** an independent test, by a model, of the check that an approval makes of each seat that it admits.

**How it showed.** A seat with a revoked chip was taken out, moved to another pool by one approval, and put in again, as the manual says. `approval draft --collateral` passed, and that chip read 9 of 30 questions.

**Cause.** The draft checked the live seats, and those that were in no pool's roster. A seat that moves is neither.

**Fix.** It compares the rosters pool by pool.

**Test.** `survey.TestASurveyOfADraftChecksEachSeatThatChangesPools`, which failed before. The finder's script now meets the refusal, and a seat with a sound chip still moves.
