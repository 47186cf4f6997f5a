# A call paid to leave a dead region, and gave up 3 s later

**Found by** an independent test, by a model, in a soak's record.

**How it showed.** A region's relays refused connections. In 5 of 313 paid moves, a call with no deadline took a seat in the sound region, sealed nothing there, and failed after about 3 s. `43fe29db` had it too.

**Cause.** A message to the dead region failed just before the move. That began the 3 s after which an offline phone gives up, and the move did not end them.

**Fix.** A move ends them.

**Test.** The last script of `question/testdata/dead.txt`, which ended in `offline` before.

**Not traced.** In the same runs, four later turns with no deadline gave up after 3 to 8 s of refusals without moving, though they had redraws. So did four after the fix, all over 64 KiB.

An independent test, by a model, then saw none of 152 moves fail. It also cut a phone off just as its call left a dead region: about half of such calls took over 15 s to give up, with the fix and without.
