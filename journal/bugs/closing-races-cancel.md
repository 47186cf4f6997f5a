# Closing a client just after a cancel left the node writing

**Found by** an independent test, by a model.

**How it showed.** A Kotlin app called `cancelAndJoin()` and then `close()`, and ended. The model wrote on for the whole `linger`.

**Cause.** Cancelling only ends the question's context. Another goroutine then makes the cancel, and `Close` did not wait for one that was made after it had begun. A Go app can wait for its own call, but one in Kotlin or Swift cannot.

**Fix.** `Close` first waits for the end of each question whose context has ended. The client's list of open chat answers became a list of all open questions.

**Test.** `scenario.TestClosingAClientWaitsForAQuestionThatHasJustBeenCancelled`.
