# `Ask` sent files of no known format, with their metadata

**Found by** the developers, as a known issue. An independent test, by a model, showed that ordinary archives were among them. Script: `known-K24-unknown-bytes-reach-node`.

**How it showed.** 6 of 6 files reached the node untouched: a `.tar.gz`, a `.tar.bz2`, a `.tar.xz`, a scanner's own format, and a PDF and a JPEG that each followed a line break.

**Cause.** The phone refused a list of formats and sent the rest, because the built-in engine and the drill take arbitrary bytes.

**Fix.** It now sends only text and rebuilt photos, and the list is gone. A caller that wants other bytes says so: `WithRawBytes`, `--raw` or `allowRawBytes`. A photo still loses its metadata then.
The drill and the tests that send random bytes say so, and send the same bytes as before. The cost is that such a caller of an earlier release gets `rejected` until it does too.

**Test.** `chat.TestAskSendsOtherBytesThanTextAndPhotosOnlyIfTheyAreAllowed`, which also has the cases of the former `photo.TestDocumentsAndOtherMediaAreRefused`.
