# In a browser, each named answer slowed every later question

**Found by** an independent test, by a model.

**How it showed.** After 500 named answers, a plain question in Chromium took 120 ms, up from 30.

**Cause.** Each taking of the lock read every record below the pages of idle chats from IndexedDB, and each named answer leaves a receipt there.

**Fix.** Receipts are read when Go asks for one, as pages are. The database's layout is the same.

**Test.** "taking the lock reads no receipt of a named answer" in `interop/npm/browser.test.js`.
