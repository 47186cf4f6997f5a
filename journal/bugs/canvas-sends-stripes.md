# A browser that resists fingerprinting sent noise for each page

**Found by** an independent test, by a model.

**How it showed.** In Firefox with `privacy.resistFingerprinting`, PDFs and HEICs reached the model as coloured stripes, with no error.

**Cause.** The npm package encoded JPEG through a canvas, whose pixels such browsers falsify.

**Fix.** The [shared converter](../faithful-files.md) encodes JPEG, in browsers and under Node.js. No canvas is used, so a browser that adds a session's own faint noise cannot mark pages either.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with Chromium's canvas made to lie in `npm/driver.js`.
