# Two resets end a question beside an idle relay

**Found by** an independent test of the fixes to relays, by a model. **No fix has been tried.** `e2e/known/testdata/two-resets-end-a-question` shows it.

**How it showed.** With two of three relays down behind balancers that reset, and a trip of 0.2 to 0.4 s, 13 of 80 questions failed as `busy` in about 1 s. `9d870d3` failed none.

**Cause.** The [fix for overload](overload-hangs.md) gives up at the second reset once a question is 0.5 s old. On such a link that is before a handshake with the good relay can end.

**What to try.** Count only resets that came late for the measured trip. The fix is kept meanwhile, since without it a quarter of questions hang in a deep overload.
