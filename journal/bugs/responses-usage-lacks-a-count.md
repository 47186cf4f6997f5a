# The Responses API's usage lacked a count

**Found by** an independent test, by a model.

**How it showed.** OpenAI's SDK for Python raised an error when told to validate replies.

**Cause.** It had come to require `cache_write_tokens`.

**Fix.** The count is there, as 0. The package's tests now validate every reply strictly, so the next required field shows when the SDK's pin moves.

**Tests.** `interop/python/test_package.py`.
