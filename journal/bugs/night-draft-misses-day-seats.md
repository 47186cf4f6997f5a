# A patch floor that was raised at night shut out the day's seats

**Found by** an independent test, by a model.

**How it showed.** Six unpatched seats of twelve were off shift. The draft named none, and they then refused to start.

**Cause.** The draft checked only live seats, and said nothing of the rest.

**Fix.** A draft with stricter terms names the seats that it could not check, and needs `--despite` for them. The controller still takes a seat whose guest it has never heard of for fit.

**Tests.** `survey.TestASurveyNamesTheSeatsThatItCannotCheck`, `e2e.TestAFleetOfChipsIsEnrolledPatchedAndAudited`.
