# Calls that doubted one view waited beside a relay that was well

**Found by** an independent test of [the fix for wrong clocks](one-relay-hides-revocation-again.md), by a model. It was a regression from that fix. Script: `fast-clock-waits-beside-paused-relays`.

**How it showed.** Two relays were paused under phones that were 90 s fast and asked four questions at once. 31 of 48 failed.

**Cause.** Such phones now poll after each start, which exposed an older fault: when one call settled the view, the others forgot their polls and left the good relay shunned.

**Fix.** They now close them as the first does.

**Test.** `TestCallsThatDoubtOneViewAllGoOnOnceItIsSettled` and a story in `views.txt`.
