# One slow photo held up every portrait on a node

**Found by** an independent test of the fix for sideways photos, by a model. That fix had brought it in.

**How it showed.** A portrait JPEG of 0.6 MB with 15,000 progressive scans was decoded long after its phone had left. Other portraits waited behind it, each in a slot, until the node answered nothing.

**Cause.** One lock guarded all decoding. Neither the wait for it nor the decoder heeded a cancel, and only pixels were bounded, though each scan visits them all.

**Fix.** A JPEG that needs turning may have 24 scans. Waiting and decoding end with the question. Photos of over 16 megapixels have a place of their own, beside two for the usual ones.

**Test.** `model.TestNoPhotoHoldsUpTheRedrawingOfOthers`.
