# An idle relay refused phones when resumed answers ended

**Found by** an independent test of the public ports under stress, by a model. Script: `resumes-look-like-overload`.

**How it showed.** After a gateway's death and 60 resumes, the queue's delay read 12 s, and a fifth of the requests for a view got 503.

**Cause.** The relay took any request under 512 bytes for a bundle request, and the time until its last byte for queueing. A bare resume is as small, and lasts as long as its answer.

**Fix.** Only small requests in plain mode are timed. Phones fetch bundles in that mode, and resume in the chunked one.

**Test.** `relay.TestOnlyBundleRequestsMeasureTheQueue`.

**Costs, and what is left.** None seen. A client that resumed in plain mode was [still timed](plain-resume-looks-like-overload.md).
