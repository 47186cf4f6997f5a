# An answer with no finish reason passed for a finished one

**Found by** the project's own list of known limits; an independent test, by a model, showed it on the real programs. Script: `known-d21-no-finish-reason`.

**How it showed.** A stream that ended in `[DONE]` with no reason was whole for `ask`, a chat, a stream and a Response.

**Cause.** The node started each answer with the reason `stop`, and the translation to the Responses API did the same at `[DONE]`.

**Fix.** Both need a reason. Without one the server has failed, and the phone tries another seat if nothing has reached the app.

**Cost.** A server that never gives a reason fails the test question, so its node does not start. The project's own stand-in server was one, and a test asserted the wrong behaviour.

**Test.** `model.TestAnAnswerThatIsCutShortOrEmptyIsNeverWhole`, `model.TestAnAnswerThatIsNotStreamedNeedsAReasonToo`, `openai.TestAResponseWithNoFinishReasonIsNotCompleted`.
