# A PDF's "50 µg" reached the model as "50 mg"

**Found by** an independent test, by a model.

**How it showed.** With status 200, a µ in SymbolMT arrived as m, and Wingdings' ticked box as þ. ≥, ≤ and Cyrillic vanished from Helvetica.

**Cause.** For a font that is not embedded, PDFium takes one of its own. It knows Symbol under one name only, has only Western letters otherwise, and reports nothing.

**Fix.** The [shared converter](../faithful-files.md) follows each page's drawing to learn which codes of which fonts are used. It renames Symbol's aliases, supplies outlines for characters that PDFium lacks, and rejects the page if it cannot tell which character a code is.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with the files from `symbol-mt.pdf` to `glyph-numbers.pdf`; `pdf.TestOnlyWhatAPageDrawsCanRefuseIt`.
