# A PDF's filled fields and corrections vanished, and a covered name showed

**Found by** an independent test, by a model.

**How it showed.** The wheel sent every field blank if the file had no `/AcroForm`. A field without a stored picture lost its minus sign. Typed corrections, lines, stamps, comments and a black polygon over a name were left out.

**Cause.** PDFium makes pictures for only some kinds of annotation, and draws fields with its own fonts and only inside a form.

**Fix.** The [shared converter](../faithful-files.md) gives each field and mark a picture, and PDFium only places those. Comments go on pages of notes. A redaction that was not applied is rejected.

**Test.** `TestClientsConvertFilesOnTheDevice` in `interop`, with the files `field-*.pdf`, and those from `typed.pdf` to `unapplied-redaction.pdf`.
