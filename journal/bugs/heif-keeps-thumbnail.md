# A HEIF kept its thumbnails and other pictures

**Found by** an independent test of the node and its connectors, by a model. Script: `heif-keeps-thumbnail`.

**How it showed.** A HEIC's thumbnail, depth map, gain map and burst reached the node.

**Cause.** Every item of a picture's type was kept.

**Fix.** Only the primary item, what it is put together from, and its transparency are kept. The others lose their type and bytes, and the names of their kinds. libheif decodes the same picture before and after.

**Test.** `photo.TestAHEIFKeepsItsMainPictureAndItsTransparencyAlone`.
