# JWTs with no subject were all one sender

**Found by** an independent test of suspected faults, by a model. Script: `jwt-without-sub-confirms-guess`.

**How it showed.** A stranger's right guess at a question in flight met the victim's seat in 16 of 16 rounds.

**Cause.** A missing `sub` was read as an empty name.

**Fix.** A JWT whose `sub` is missing, null or empty counts whole, as a plain key does.

**Test.** Three cases of `scenario.TestOnlyItsOwnSendersRetryGoesToAStoppedRequestsSeat`.
