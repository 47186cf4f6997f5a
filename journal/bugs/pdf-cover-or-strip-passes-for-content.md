# A PDF arrived as its cover, or as an unreadable strip

**Found by** an independent test, by a model.

**How it showed.** A portfolio or a dynamic XFA form arrived as its placeholder page. A page of 14,400 points arrived 83 pixels wide.

**Cause.** The clients drew each page at 2,000 pixels on its longer side, whatever it was.

**Fix.** Covers are rejected with advice. A long or large page is cut into overlapping parts, in the order of reading.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with `portfolio.pdf`, `dynamic-form.pdf` and `long-page.pdf`; `pdf.TestALongPageIsCutInTheOrderOfReading`.
