# Closing a client dropped its second cancel

**Found by** an independent test, by a model.

**How it showed.** With its relay stopping and no UDP, Ctrl-C in `blindlot ask` left the model writing for the whole `linger`, in 11 of 21 tries.

**Cause.** The cancel for a second relay started after `Close` had begun, and so nothing waited for it.

**Fix.** It is part of the first cancel's work, for which `Close` waits. One that a timer has started after 500 ms is waited for only as long as the first. Waiting for it by a `sync.Once` hung the tests on a simulated clock.

**Test.** Only the finder's script, on real processes. It has no Go test yet.
