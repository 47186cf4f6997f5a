# An SVG passed as text, with its metadata

**Found by** an independent test, by a model.

**How it showed.** `ask --file` sent an SVG untouched, with the EXIF of the JPEG that it embedded. A browser's picker of images offers such files.

**Cause.** A plain question is text if it is UTF-8, unless it is a PDF or RTF file.

**Fix.** An SVG file is refused like those: it starts with `<svg` or an XML declaration, names SVG's namespace, and ends at its first `</svg>`. With any words before or after it, it is text, and so are two of them.
`WithRawBytes` still sends it, and a chat's text is never looked at. It costs the phone two lines.

**Test.** `chat.TestAskSendsOtherBytesThanTextAndPhotosOnlyIfTheyAreAllowed`.

**What is left.** HTML, EPS, unusual RTF and PDF, an SVG that nests another or starts with a comment, and any other file that is all UTF-8. `chat.TestKnownIssueOtherDocumentsThatAreAllUTF8KeepTheirMetadata` shows four.
`Ask` gets only bytes, so each further rule is a guess that may refuse what a user typed. To end it, an app would have to say whether it sends text or a file.
