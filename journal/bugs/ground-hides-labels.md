# The node painted a chart's labels out

**Found by** an independent test of the clients and nodes, by a model. Script: `black-ground-hides-labels`.

**How it showed.** Two charts with black labels on a transparent margin, which differed only in the labels, gave the same probabilities. The fix of [clear pictures](clear-and-animated-pictures.md) had brought this in.

**Cause.** Every pixel near a ground's shade counted as hidden by it. A white plot has more pixels than its labels, so black won, though an opaque area loses nothing.

**Fix.** A run of pixels along a row or column counts only as far as it stood out from both its neighbours by alpha alone, and thin runs count most. There are five shades, so that black, white and grey writing can all show. Counting the pixels that touch transparency was considered, but a plot's long edge still outweighs a short label.

**Test.** `model.TestAChartsLabelsShowWhateverItsOpaquePartsHold`.
