# The chat page showed an answer that a filter had cut as finished

**Found by** an independent test, by a model, with a stand-in model server.

**How it showed.** An answer that ended in `content_filter` stayed on the page, marked as verified.

**Cause.** The page took only `length` for a cut.

**Fix.** It takes every reason but `stop` for one. It offers no tools.

**Test.** "an answer that is stopped, cut or reloaded leaves only its question, in the box", in `interop/npm/page.test.js`.
