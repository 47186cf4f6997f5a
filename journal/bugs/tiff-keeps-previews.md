# A TIFF or DNG kept its previews

**Found by** the project's own list of known limits.

**How it showed.** Every directory's pixels reached the node. A thumbnail can show what was cropped out of the picture.

**Cause.** The cleaner did not read the field that says what a directory is for.

**Fix.** Only pages and their transparency are kept, and they are linked in one row. A DNG's first directory is a thumbnail with the picture below it, so the picture takes its place and inherits its orientation and colours. Blanking the thumbnail where it stands was not chosen: most decoders read only the first directory, and would have shown the model a black picture.

**Cost.** A server that could read only a DNG's preview now refuses the file. No camera's DNG was at hand: the test builds one by the standard.

**Test.** `photo.TestATIFFLosesItsPreviews`.
