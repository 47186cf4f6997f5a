# An SVG passed as text, with its metadata

**Found by** an independent test, by a model.

**How it showed.** `ask --file` sent an SVG untouched, with the EXIF of the JPEG that it embedded. A browser's picker of images offers such files.

**Cause.** A plain question is text if it is UTF-8, unless it is a PDF or RTF file.

**Fix.** An SVG file is refused like those: its first tag, after any declarations and comments, is `<svg` with SVG's namespace, and it ends at its first `</svg>`. With any words before or after it, it is text, and so are two of them.
`WithRawBytes` still sends it, and a chat's text is never looked at. A first form looked only at the first and last bytes. An independent test, by a model, showed that it refused a typed question which began with `<svg>` and ended with a quoted file.

**Test.** `chat.TestAskSendsOtherBytesThanTextAndPhotosOnlyIfTheyAreAllowed`.

**What is left.** HTML, EPS, unusual RTF and PDF, an SVG that nests another or ends with a comment, and any other file that is all UTF-8. `chat.TestKnownIssueOtherDocumentsThatAreAllUTF8KeepTheirMetadata` shows four.
`Ask` gets only bytes, so each further rule is a guess that may refuse what a user typed. To end it, an app would have to say whether it sends text or a file.
