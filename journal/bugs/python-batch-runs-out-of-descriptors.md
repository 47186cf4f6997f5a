# A large batch from Python raised a bare `OSError`

**Found by** an independent test, by a model. Script: `python-batch-runs-out-of-descriptors`.

**How it showed.** Under a limit of 1,024 descriptors, 184 of 1,200 gathered questions raised "Too many open files", with no code.

**Cause.** Each request opened a connection, with no bound, outside the handler that gives codes.

**Fix.** A question waits, within its pool timeout, while connections take half of the limit. A process with no descriptor left gets `unavailable`. Also, `chat_headers` no longer raises on half a character.

**Test.** `interop.TestPythonForksThreadsAndTasks`: `test_a_batch_beyond_the_limit_of_descriptors_waits` and `test_a_full_process_times_out_or_gives_a_code`.
