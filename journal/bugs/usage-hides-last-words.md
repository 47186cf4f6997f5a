# A model server's usage text hid why it would not start

**Found by** an audit of the tests, by a model. A test had failed for it, and the stand-in server had been made quiet.

**How it showed.** A server that printed an error and then its usage was reported with the end of the usage alone.

**Cause.** A platform kept 1 KiB of the server's output, and then reported only the last 200 bytes.

**Fix.** It reports all that it keeps. An error that is followed by over 1 KiB of other text is still lost.

**Tests.** `e2e.TestUpSaysWhyAModelServerWillNotStart`, whose stand-in prints its usage again.
