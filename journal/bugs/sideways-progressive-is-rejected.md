# A sideways progressive JPEG with restart markers is rejected

**Found by** an independent test, by a model.

**How it showed.** A whole JPEG with several scans, subsampled colour, restart markers and orientation 6 ended in `rejected`. So did sideways CMYK JPEGs with subsampling. The error says to send the photo upright.

**Cause.** The node must decode a photo to turn it, and Go's decoder [miscounts the blocks between such markers](whole-jpeg-rejected.md). It lacks that kind of CMYK too.

**Fix.** None. An attempt rewrote the restart interval before each scan of brightness alone, to the quarter that the decoder counts by. Both sample files still failed with "bad RST marker":
the decoder also counts the blocks that pad the picture, which such a scan lacks, and an interval of 42 has no quarter. A fix needs another decoder.

**Test.** `model.TestASidewaysProgressiveJPEGWithRestartMarkersIsRejected`.
