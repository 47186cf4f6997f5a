# A Python app that heeds SIGPIPE died after the package's child did

**Found by** an independent test, by a model. Script: `t2-python-dies-with-its-child`.

**How it showed.** The next request ended the app with signal 13.

**Cause.** The package learns of the child's death by writing to its socket.

**Fix.** Every write has `MSG_NOSIGNAL`.

**Test.** `interop.TestPythonForksThreadsAndTasks`: `test_a_dead_child_raises_no_sigpipe`.
