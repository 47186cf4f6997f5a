# Closing a client dropped its second cancel

**Found by** an independent test, by a model.

**How it showed.** With its relay stopping and no UDP, Ctrl-C in `blindlot ask` left the model writing for the whole `linger`, in 11 of 21 tries.

**Cause.** The cancel for a second relay started after `Close` had begun, and so nothing waited for it.

**Fix.** It is part of the first cancel's work, for which `Close` waits.

**A fault of that fix.** A second cancel that the timer had started after 500 ms was waited for only as long as the first, since waiting by a `sync.Once` hung the tests on a simulated clock.
So it was still dropped on a link where the first one's failure takes longer than that. Writing the test showed it. A first cancel that fails now waits for the second on a channel.

**Test.** `scenario.TestClosingAClientWaitsForItsSecondCancel`, with round trips of 60 and 600 ms.
