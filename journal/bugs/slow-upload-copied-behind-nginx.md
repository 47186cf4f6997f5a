# Behind nginx, a slow upload was started again and again

**Found by** an independent test, by a model. Script: `slow-upload-behind-nginx-never-ends`. The last release does it too.

**How it showed.** Behind `deploy/nginx-relay.conf`, 1.8 MB at 400 kbit/s failed after 110 s. Behind our own relay it takes 39 s.

**Cause.** The phone did not know that the relay was a stock one. It learns that only from a request for a view beside its reply, and a phone whose view is fresh makes none.
So it expected heartbeats. A build that logs its doubts showed this, with `stock` false throughout:

| Time | Event |
|---|---|
| 0 s | The request for the bundle, and the part |
| 0.3 s | The message. The node's chunks then come through it, and it is never doubted |
| 1.0 s | The part is doubted, with one sign, its handshake. A second copy goes |
| Each 2 to 3 s | The newest copy is doubted in the same way. From six open requests on, an earlier copy is dropped |

The finder's guess, the rule for a halt, never came into play.

**A first attempt failed.** It took a missing ack for the mark of a stock relay. Its test passed and the script failed, since nginx answers `Expect: 100-continue` itself and our mock of a stock relay does not.

**Fix.** When a part that has had just one sign would be doubted, and its relay has passed on a chunk since the part's last sign, the part counts as one at a stock relay. The relay is alive, and ours would have sent a heartbeat.
A part with no sign at all may have taken a dead connection, and is hedged as before. A version that included those failed `parts.txt`.
Every part's progress is now metered, which the rule for a halt needs.

**Tests.** `scenario.TestASlowUploadToARelayThatIsNotKnownToBeStockIsSentOnce`. `TestAnUploadThatIsStuckAtARelayThatIsNotKnownToBeStockGoesAnotherWay` bounds the cost.

**Cost.** If a part's connection to our own relay dies between its first sign and its second, while the message's lives, the next copy waits for the node's word and a halt of 4 s. So does the copy of a part that is stuck at a stock relay not yet known as one. Both waited for about a second or less.

**Still open.** Copies go until the node's first chunk has come, and they stay open and share the link: `TestKnownIssueASlowUploadIsCopiedUntilItsNodeIsHeard`.
A relay that keeps uploads until they are whole brings only `part-missing` after the first second, so a slow copy that follows a stuck one is copied too. A simulation made five uploads so, and six before the fix.
By reading, the same holds for a photo that `PrepareChat` sends, which has no message beside it, and a part on a kept connection, or on a link under 32 KiB/s, still gets a further copy.
The whole cure is to learn each relay's kind at first contact. The phone had no lines left for that.
