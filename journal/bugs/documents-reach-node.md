# Documents and unknown files reached the node whole

**Found by** the project's own list of known limits; an independent test, by a model, showed it on the real programs. Script: `known-d1-documents-reach-node`.

**How it showed.** A PDF, a BigTIFF, a tagged MP3 and a BMP with a JPEG appended arrived byte for byte, by `ask` and as images.

**Cause.** Whatever the cleaners did not know was left for the node to judge, and a BMP was taken to have no metadata.

**Fix.** An image must be in a format that the phone rebuilds, and BMP is rebuilt too. `Ask` refuses the documents, archives and media that it knows by their marks.

**What is left.** `Ask` still sends bytes of no known format, which the built-in engine's users rely on. The phone cannot tell which engine a release has. Refusing all such bytes would break those users, and a flag on the release would be a new feature. `chat.TestKnownIssueAskSendsAFileOfNoKnownFormat` shows it.

**Test.** `photo.TestDocumentsAndOtherMediaAreRefused`, `chat.TestRefusalsNameTheFieldAndQuoteNothing`.
