# A cut answer passed for a whole one

**Found by** an independent test of the phone's side, by a model. Script: `cut-answer-passes-for-whole`.

**How it showed.** In mid-answer the relays became a balancer with no backend, which accepts each connection and closes it.
`blindlot ask` at a terminal showed 8 of 60 words and exited 0. The proxy ended its event stream cleanly, and in an app
`errors.Is(err, io.EOF)` was true of the `interrupted` error.

**Cause.** The last resume's TLS handshake ended in `io.EOF`, and the `Error` kept that in its chain. `ask` and the proxy
tested with `errors.Is`. The mobile binding knew of the trap, and avoided it only for itself.

**Fix.** `Error.Unwrap` shows `io.ErrUnexpectedEOF` wherever its cause holds `io.EOF`, and all else of the cause as before.
The find proposed to mend `linkFault`. That would have left an `io.EOF` from the app's own `Storage` or `AccountToken`, and any
place that makes an `Error` later. Every interface reads the same `Stream`, so none needs a check of its own.

**Tests.** `TestAnAnswerThatIsCutIsNeverTakenForItsEnd` and `TestNoErrorOfTheAppsOwnBecomesAnEnd` in the root package.

**Cost.** None.

**See also** [binding-takes-done-for-finish](binding-takes-done-for-finish.md).
