# Uploads that trickled shut out everyone's photos

**Found by** an independent test of the release, by a model.

**How it showed.** For 21 tokens a seat, one account sent large questions whose last bytes came one every 3 s. Other phones' photos were `busy` for as long.

**Cause.** Memory for uploads went to whoever came first, and the relay's least rate is an average, on which a fast start earns an hour.

**Fix.** When a question needs memory that is not there, the node puts out uploads that took over 10 s to bring a sixteenth of what they hold. Putting out the oldest was rejected: in a real overload on slow links none would ever finish.

**What is left.** A sender who keeps up that rate can hold a question's memory for under three minutes a token.

**Test.** `node.TestUploadsThatTrickleGiveWayWhenMemoryIsShort`.
