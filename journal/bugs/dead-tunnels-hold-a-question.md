# Connections that led nowhere held a question for 4 s

**Found by** an independent test of [a fix for overload](hedges-keep-relays-behind.md), by a model, with the script `dead-tunnels-hold-a-question`. It was a regression of that fix.

**How it showed.** Behind a proxy that accepts connections near the phone, an outage of 0.8 s cost a question 4.6 s. With a deadline of 4 s, 4 of 4 failed.

**Cause.** The fix took accepted and silent connections for relays' full queues, and dialled no more. A phone cannot tell the two apart before a reset has come, and by then it has hedged.

**Fix.** It was undone. It failed questions on a healthy fleet, and its gain in a real overload was not clear.

**Test.** The last story of `question`'s `overload.txt`.
