# A relay watches a node with half of an upload

**Found by** an independent test of the fixes to relays, by a model. Script: `half-a-part-watches-the-node`.

**How it showed.** A relay sent the first half of a phone's part again and again. No reply came until the node died. It picked out both phones of that seat, and none of ten others.

**Cause.** A gateway remembers only a node's last word on a request, and an abandoned upload has none.

**Fix.** Whatever becomes of a part, its reply waits until the upload has ended, and then leaves at one of the refusal times. The gateway discards the rest meanwhile. It also passes on only four copies.

**Wrong turns.** Noting a part at first sight is not enough. One sample names the seat if it is taken while the manifest has that seat down, and it would refuse a transport's honest second try.
Our first version answered a known copy at once. That showed whether the node had had its word on an earlier one, and so whether it was up.

**Tests.** `gateway.TestHalfOfAPartShowsNothingOfItsNode` and `TestOnlyAFewCopiesOfAnUnfinishedPartReachTheNode`.

**Costs, and what is left.** A phone hears a part's refusal only after the whole upload. Its message or bundle request, which travels beside the part, still tells it at once that the seat is down.
A gateway's memory of requests takes up to 50 MB in place of 40. Flow control shows whether the node reads a part of over 1 MiB, four times at each gateway.
