# The proxy streams only to callers that can see a cut

## The problem

HTTP/1.0 ends a body of unknown length by closing the connection. nginx speaks it to its upstream by default, and passes that end on as a clean one.
With the proxy killed in mid-answer, OpenAI's Node SDK gave the app 8 of 60 words and no error.

Two earlier fixes had treated the symptom: an error event when the proxy is stopped, and a TCP reset when it closes during a write. A killed process sends neither, and a socket file has no reset.

## The options

| Option | Outcome |
|---|---|
| Set a linger of zero on every connection, so that the kernel resets it at death | Dropped on paper. It does nothing for a socket file |
| Send chunks anyway | Dropped on paper. An HTTP/1.0 caller need not understand them |
| Refuse the stream with 505 | Safe, but every app behind a stock nginx stops working |
| **Send all the events at once, with a `Content-Length`** | Chosen. The SDK gets 60 of 60 words, or an error |

The reset and the count of writes under way are gone. To learn whether a caller left its answer unread, closing now asks the kernel for the socket's pending error,
which cannot wait behind a blocked write as the empty write did.

## What it costs

Such a caller waits for the whole answer, and gets no comments meanwhile, so nginx gives up after its 60 s with a 504. `proxy_http_version 1.1` brings both back.
A hop of HTTP/1.0 beyond the proxy's own caller shows only if the programs between write `Via`, and is then treated the same.
Otherwise the two requests are equal byte for byte, so the rest lies in the app's own gateway. We considered withholding the stream at any `Forwarded` or `X-Forwarded-For`.
That would end streaming behind nearly every sound reverse proxy, and still miss stock nginx, which adds neither.

## What was checked

`proxy/whole_test.go` cuts each of three routes over TCP and a socket file, in both versions of HTTP, with and without keep-alive: once by death in mid-answer, and once by a stop while the reader is behind.
On `68e117b`, 12 of those 48 cuts passed for a whole answer. Now none does.
