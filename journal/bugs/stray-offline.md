# `offline` was said while a server answered

**Found by** following a lead from a model's independent test, and by taking an exception out of [the simulation's](../phone-simulation.md) rules.

**How it showed.** A call whose sign-in hung ended in `offline`, if one earlier connection had failed. So did a short call in a silent region whose first probe of another was broken, as by a sleep.

**Cause.** A good reply did not replace `offline` as the call's reason, unless it brought a view. And a probe was sent again only at the next failure, which in a silent region is up to 8 s away.

**Fix.** Any good reply ends that reason. An unanswered probe is repeated on its own timer, at doubling times.

**Tests.** `scenario.TestOneBrokenRequestDoesNotHideASilentSignIn` and `scenario.TestABrokenProbeDoesNotMakeAPhoneOffline`.
