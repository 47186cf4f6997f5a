# A body that never came, or a response that was never read, held a descriptor for good

**Found by** an independent test of the public ports, by a model. Scripts: `missing-body-holds-descriptor`, `overload-leaks-issuer-descriptors`, `unread-responses-hold-descriptors`, `unread-responses-stop-witnesses`.

**How it showed.** 520 HTTP/2 clients that granted no window shut issuers and a relay to every new phone, and at three witnesses stopped all cosignatures. So did heads with a `Content-Length` and no body.
It also took no attacker: 97 of 100 phones that lost their signal during an issuer's overload were still connected 35 s later. `/readyz` said `ready` throughout.

**Cause.** Deadlines were set by single handlers. A request that was refused before its handler, or whose handler set none, had none, and `net/http` itself reads the rest of a body and flushes the response after the handler has returned.
The crowd counted a connection as waiting only inside a read of the body.

**Fix.** `serve/guest.go` sets the deadlines for every public port: 10 s for a body, unless the handler extends it as an upload does, and 10 s for each 16 KiB of a response. The issuer's own deadlines are gone.
A connection counts as waiting whenever it is in a write, or has no handler running, and has made no progress for a second.

**Wrong guess.** `WriteTimeout` is one line, but it bounds a whole response, and an answer may stream for an hour. An HTTP/2 write deadline also fires when nothing is being written, so it is lifted after each write.

**Tests.** `serve.TestAGuestThatStallsIsDismissableAndThenDropped` and `TestASlowReaderAndASlowHandlerKeepTheirConnection`, on a simulated clock.

**Costs.** Over HTTP/2 each write makes two more trips to the connection's goroutine. The Go client's questions use HTTP/1.1 and QUIC, which the relay serves itself.
