# A hostile seat could mark itself with a large bundle

**Found by** an independent test, by a model.

**How it showed.** In a fleet with no hardware, a stand-in for one seat offered a bundle of 2,400 bytes. The relay carried 5,520 bytes for that seat and 2,320 for each other one, so it knew which phones had drawn it. Script: `large-bundle-marks-its-seat`.

**Cause.** A node's state may hold a bundle as large as a chip's report needs, in any fleet, and a reply that does not fit the small size is padded to the large one.

**Fix.** Every reply but an answer passes one function. Unless the trust root demands hardware, that function now puts `seat-unavailable` in place of a reply that is too large. That covers the reply to a stale key, which also holds the bundle.

**Tests.** `gateway.TestNoSizeOfABundleShowsItsSeat`, for both replies.
