# A relay watches a node with half of an upload

**Found by** an independent test of the fixes to relays, by a model. **No fix has been tried.** `e2e/known/testdata/half-a-part-watches-the-node` shows it.

**How it showed.** A relay sent the first half of a phone's part again and again. No reply came until the node died. It picked out both phones of that seat, and none of ten others.

**Cause.** A gateway remembers only a node's last word on a request, and an abandoned upload has none.

**What to try.** Note a part at first sight, or hold each refusal until its upload has ended.
