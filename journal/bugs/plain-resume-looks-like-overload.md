# Resumes in plain mode look like overload

**Found by** an independent test of the fixes to relays, by a model. Script: `plain-resume-looks-like-overload`.

**How it showed.** Eight such resumes had an idle relay refuse 61 and 64 of 1,600 views.

**Cause.** The relay takes any small plain request for a bundle's, and counts its whole time as queueing.

**Fix.** The relay times only requests that are too small to hold a resume, in either mode. A plain resume now also avoids a gateway that has just started, as a chunked one does.
Telling by the reply's size was rejected: a resume's refusal has a bundle's size, and is held back on purpose.

**Test.** `relay.TestOnlyBundleRequestsMeasureTheQueue`, which now seals real requests.

**Cost.** Bundle requests that another client pads by more than 15 bytes measure nothing.
