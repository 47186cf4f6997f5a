# An SVG passed as text, with its metadata

**Found by** an independent test, by a model.

**How it showed.** `ask --file` sent an SVG untouched, with the EXIF of the JPEG that it embedded. A browser's picker of images offers such files.

**Cause.** A plain question is text if it is UTF-8, unless it is a PDF or RTF file.

**Fix.** An SVG file is refused like those: its first tag, after any declarations and comments, is `<svg` with SVG's namespace, and it ends at its first `</svg>`. With any words before or after it, it is text, and so are two of them.
`WithRawBytes` still sends it, and a chat's text is never looked at. A first form looked only at the first and last bytes. An independent test, by a model, showed that it refused a typed question which began with `<svg>` and ended with a quoted file.

**Test.** `chat.TestAskSendsOtherBytesThanTextAndPhotosOnlyIfTheyAreAllowed`.

## Files have calls of their own

HTML, EPS, unusual RTF and PDF, and nested SVG still passed. `Ask` gets only bytes, so each further rule is a guess that may refuse what a user typed: a user can type any file that is all UTF-8. Only the app knows.

| Option | Outcome |
|---|---|
| `Ask` refuses text unless the app declares it | Breaks every app that follows the manual, and each would add the declaration beside its one call, for files too |
| More rules on the content | Never complete, and each refuses some typed text |
| **`AskFile` and `StreamFile`, which send only photos** | Chosen. Kotlin's library takes text as a `String` and media as photos, and chats refuse files, so those needed no change |

`ask --file` uses those calls unless the caller says `--text`, or the file's name says `.txt`. Scripts that follow the manual pass questions in temporary files, so a name that gives no format counts as text too, unless the content begins as markup.
That one rule is a guess, and it errs by asking for `--text`. `Ask` keeps its check for PDF, RTF and SVG, since released apps pass it their files.

**Tests.** `chat.TestNoFilePassesAsText`, `scenario.TestAFileIsSentOnlyIfItIsAPhoto`, and `e2e/testdata/script/ask.txtar`.
