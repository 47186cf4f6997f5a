# A scanner's TIFF lost its picture

**Found by** an independent test of the node and its connectors, by a model. Script: `scanner-tiff-loses-picture`.

**How it showed.** A TIFF in TIFF 6.0's own JPEG compression reached the model with zeros for its tables. A fax lost its resolution.

**Cause.** Tags 512 to 521 and what they point to were not kept, nor 282, 283 and 296.

**Fix.** They are kept, with the other fields that say how to draw samples. Metadata in an embedded JPEG is blanked where it stands, since tables may be pointed to inside it. A TIFF with no pixels left is refused. No real scanner's file was at hand: the test builds one by the standard.

**Test.** `photo.TestAScannersOldJPEGIsRefusedAndAThumbnailGoes`, since such files are [now refused](../cleaning-inside.md).
