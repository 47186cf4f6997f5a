# A white ground hid white writing, and only PNG got one

**Found by** an independent test of [an earlier fix](clear-and-animated-pictures.md), by a model.

**How it showed.** White writing on a clear picture was lost, and GIF and BMP were passed on unchanged.

**Cause.** The first fix used white, and only for PNG.

**Fix.** All three formats get a ground. The ground is the one of white, black and grey that is near the fewest of the picture's own pixels. That [hid a chart's labels](ground-hides-labels.md) in turn.

**Test.** `model.TestWritingOfAnyShadeShowsOnTheGroundThatAClearPictureGets`.
