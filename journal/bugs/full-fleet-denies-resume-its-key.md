# A full fleet denied a resume its gateway key

**Found by** an independent test of the fixes to resumes and overload, by a model.

**How it showed.** While the nodes were full, a phone that changed networks after its gateway key had ended could not fetch the new key, and its answer broke.

**Cause.** A call that has its seat asks for views as `spare` until it has been refused once. A resume's refusals were not counted, so its views stayed `spare`, and relays refused them all.

**Fix.** They count, so the second request for a view is `begun`.

**Test.** `question.TestARequestsPriorityRisesWithWhatItsRefusalWouldCost` has a resume.
