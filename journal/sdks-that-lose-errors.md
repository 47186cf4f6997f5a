# Making OpenAI's SDK for JavaScript throw, with no change to the app

## The problem

The SDK loses a stream's error in two ways. Up to 7.4.0 its helpers drop one that comes while the app's loop is busy. From version 7 a plain stream ends quietly at an abort, without reading the body again.

## The options

| Option | Outcome |
|---|---|
| Ship a wrapper for streams, and use it in the manual | Dropped. It protects no app that is already written, and none that uses the proxy |
| Helpers: delay the error until the loop has caught up | Dropped on paper. Neither a `fetch` nor a server can see the loop, so any delay is a guess |
| **Helpers: send no event until the answer is whole** | Chosen. A loop with no event yet is always waiting. Any earlier event could keep it busy for any time, so nothing less is enough |
| Version 7: fail the body at the moment of the abort | Dropped by reading. It wins only if a read is pending, so not when the loop's body awaits, and it makes `break` after an abort throw |
| **Version 7: hide the abort on the signal that the SDK made for `fetch`** | Chosen. The SDK then reads on, and gets the error, as version 6 does. The signal shows the abort again before the app's `catch` runs |

## What it costs

An app that uses a helper of an SDK before 7.5 sees its answer only at the end. That includes the chat in the manual of `dd575e06` under Node.js 20, which was safe, since it awaited `finalContent()`: a request does not show how its stream will be read.
Such an app streams again with `create`, with a newer SDK, or by removing the header that gives the SDK's version.

The guard leans on how the SDK reads its signal, so each new major version needs a row in `sdkVersions`.

## Later rounds of `runTools`

A streamed `runTools` before 7.5 makes several requests. If a later one fails while the loop is still busy with an earlier one, the loop ends with no answer and no exception, whatever that request is told.
We first left that open, with the advice to await `done()`. An app that missed the advice showed nothing and reported success. So the first round is now `rejected`, while the loop still waits, and the error names the ways out.
That stops apps which did await `done()`, since a request does not show it. They hide the SDK's version, or upgrade.

## What is left

- Through the proxy, nothing can reach an app whose own signal has aborted. The manual's sample checks the signal after its loop.
- Through the proxy, a held answer takes several reads. An old helper's busy loop loses an abort, or the proxy's death, in those milliseconds.
- A hop of HTTP/1.0 beyond the proxy's caller still [cannot be seen](streams-over-http-1.0.md).
