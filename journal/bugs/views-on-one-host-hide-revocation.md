# One relay hid a revocation when two sources of views shared a host

**Found by** an independent test of [the fix for wrong clocks](one-relay-hides-revocation-again.md), by a model. It was a regression from that fix. Script: `views-on-one-host-hide-revocation`.

**How it showed.** `views` listed two paths of one CDN, and the relay behind one replayed an old view. 11 of 20 phones used it.

**Cause.** Opinions were counted by host, so one of the two passed for all.

**Fix.** "All" means every URL.

**Test.** Cases of `question.TestWhoseOpinionsSettleAView`.
