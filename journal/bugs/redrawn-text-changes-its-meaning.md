# A PDF's redrawn text lost its powers, strikes and symbols

**Found by** an independent test, by a model, and by reading the converter for more of the kind.

**How it showed.** 10⁹ became 109, and a field in Symbol showed "mg" for "µγ". A struck dose stood as if valid. A field whose stored picture was right was drawn again in another font and place. A JPEG with no height in its header gave a blank page.

**Cause.** The converter preferred a mark's plain text to its rich one, ignored a field's rich text, font and script, and redrew every field under `NeedAppearances`. It followed a form once, though each page may lend it other fonts.

**Fix.** A stored picture stays if it shows the value. Raised and lowered words are marked. A font of symbols, struck words, unknown tags, a field's own script and that JPEG are rejected.
A form is followed on each page, and a completed font keeps every code that PDFium can draw.

**Tests.** `field-still-right.pdf`, `field-in-symbol.pdf`, `comb-overfull.pdf` and `typed-*.pdf` in `interop`'s table, and `pdf.TestWhatIsNotUnderstoodIsNotRedrawn`, `TestAFormIsFollowedWithEachPagesFonts` and `TestAJPEGWithNoHeightIsRefused`.
