# Resumes in plain mode look like overload

**Found by** an independent test of the fixes to relays, by a model. **No fix has been tried.** `e2e/known/testdata/plain-resume-looks-like-overload` shows it.

**How it showed.** Eight such resumes had an idle relay refuse 61 and 64 of 1,600 views.

**Cause.** The relay takes any small plain request for a bundle's, and counts its whole time as queueing.

**What to try.** Tell a bundle's reply from an answer before timing it.
