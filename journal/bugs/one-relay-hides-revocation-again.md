# One relay hid a revocation from a wrong clock, or from a single source

**Found by** an independent test of the clients, by a model. Script: `one-relay-hides-revocation-again`.

**How it showed.** Over two minutes after a retirement, 12 of the 15 phones that asked one stale relay sealed to the retired seat.

**Causes.** A slow clock added its whole error to the 30 s, since the usual lag could not be negative. A stored lead outlived the clock's correction, and excused a view of that age.
And with one URL under `views`, one opinion was enough, even if it came from a relay that was not that source. Reading the count showed a fourth way: a relay that is also listed under `views` had two voices.

**Fix.** The lead may be negative, which one cosigned view proves. More than 30 s of it is neither stored nor kept once the wall clock has left the steady one. Opinions are counted by host, among the sources and whoever else has given one.

**Rejected.** Dropping a lead when a much younger view comes: the relay chooses the view's age, and would match the lead. Storing none: every phone that is 20 s fast would often ask three relays as its app starts.

**Tests.** `TestOneRelayCannotHideARevocationFromAWrongClock`, `TestAClockThatWasSlowIsBelievedAgainOnceItIsRight`, and `question.TestWhoseOpinionsSettleAView`.

**Costs, and what is left.** A phone whose clock is a minute or more fast asks three relays after each start or sleep, and needs a gateway's word if only one answers. The `clock` record has a version 2.
A clock that is set back is trusted until a current view shows it, and a corrected one gives a relay 30 s more.
