# A call paid to leave a dead region, and gave up 3 s later

**Found by** an independent test, by a model, in a soak's record.

**How it showed.** A region's relays refused connections. In 5 of 313 paid moves, a call with no deadline took a seat in the sound region, sealed nothing there, and failed after about 3 s. `43fe29db` had it too.

**Cause.** A message to the dead region failed just before the move. That began the 3 s after which an offline phone gives up, and the move did not end them.

**Fix.** A move ends them.

**Test.** The last script of `question/testdata/dead.txt`, which ended in `offline` before.

An independent test, by a model, then saw none of 152 moves fail. Those runs showed two more bugs, whose tests are in `internal/phone/scenario/refused_test.go`.

## A large turn never left the dead region

**How it showed.** Later turns with no deadline gave up after 3 to 8 s of refusals without moving, though they had redraws. All that were looked at were over 64 KiB, and one said `offline`.

**Cause.** A request counts as one miss against its region: when it goes silent, or else when it fails. A message's silence behind its own part is excused, and counts as none.
Its failure then counted as none either, since it had been silent. A part's failure never counts. A refusal takes about 275 ms where QUIC has its head start,
which is after the message is doubted and before the part is. So a call could fail again and again with no miss, and probe no other region.

**Fix.** The failure of a message whose silence was excused counts. Counting the part instead would make one dead relay two misses, which is enough for a probe.

**Test.** `TestALargeTurnLeavesARegionThatRefusesConnections`. On a real fleet with one region's relays killed, 16 of 60 turns of 100 KB failed before, and none of 60 after. The slowest answer took 19 s before, and 7 s after.

**A wrong turn.** The first simulation used `Ask`, and showed nothing. Only a chat keeps its bundle, and a failed request for a bundle does count.

## A phone that went offline as it left took 30 s to say so

**How it showed.** A phone lost its route just as its call left a dead region. About half of such calls went on until their 30 s were over.

**Causes.** There were two. The simulation showed only the first, and the real fleet was little better once that was fixed.

1. The call needed a token of the new region. Issuers that are out of reach were never put down to the phone, since a relay had answered, however long ago. The call then asked only issuers. Any offline phone with an empty wallet and a recent view did the same.
2. A call is not offline while a request is open. The probe had left a TCP connection to the new region, and a request on it never fails for want of a route: the kernel keeps its bytes.

**Fix.** After no issuer has replied, the question needs a new view, so the relays decide. And a silent request no longer holds the call once a new connection to its own server fails with `ENETUNREACH`.
At first any server's would do. An independent test, by a model, then had 32 of 32 calls say `offline` while the only relay in reach paused for 6 s. `TestAPausedRelayIsAwaitedWhileThereIsNoRouteToOthers` shows that. A call must now come round to the silent relay again, which takes longer among many.

**Cost.** While a region's issuers are out of reach, each round of tries costs a question one request for a view.

**Tests.** `TestATurnThatGoesOfflineAsItChangesRegionsSoonGivesUp`, `TestAnOfflinePhoneWithARecentViewAndNoTokenSaysSo` and `TestAKeptConnectionDoesNotHideThatThePhoneHasNoRoute`.
On the real fleet, 26 of 39 failed calls took over 15 s before, and none of 39 after: 3.1 to 9.4 s, with a median of 4.4 s.

**The redraw is not lost.** The region was dead, and the other had answered during the call. The retry goes to the seat that was paid for.

**Left open.**

- A move starts the 3 s afresh, as the first fix above requires, and so does each request that goes silent. The random pause before a visit to the issuers adds up to 2 s. `TestKnownIssueAMoveStartsAnOfflinePhonesWaitAfresh`.
- If new connections fail in another way, as when no name can be looked up, a kept connection still holds the call for 30 s. Such a failure may be one server's, and the silent relay may only be paused (`TestAPausedRelayIsAwaitedWhileOthersRefuse`).
  By reading, Windows is in this case too, since its error for no route has another number. A name that cannot be looked up [now counts as no route](../stranded-phones.md#an-offline-phone).
