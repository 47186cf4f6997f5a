# A whole progressive JPEG was rejected as cut short

**Found by** an independent test of the check for cut photos, by a model. Script: `whole-jpeg-rejected`.

**How it showed.** 2 of 36 kinds of JPEG from libjpeg were refused, which `dd575e06` answers: progressive ones with subsampled colour and restart markers.

**Cause.** Go's decoder miscounts the blocks between restart markers in a scan of one component. Its error is that of a cut file.

**Fix.** The node knows that kind by its headers, and takes it on trust if it has its end marker, as it does other kinds that it cannot decode.

**Test.** `model.TestAProgressiveJPEGWithRestartMarkersPasses`.
