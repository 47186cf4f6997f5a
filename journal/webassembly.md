# The client in browsers and Node.js

A web app could not use the fabric at all, and a Node.js app needed the proxy beside it. The rules of trust must stay in one implementation, since a slip in the redraw rules permits steering and fails no request.

## What runs in the worker

| Option | Against it |
|---|---|
| A client in TypeScript | It repeats the code that verifies, draws, retries and stores |
| A front on `phone/client`, as `mobile/` is | Vercel's SDK speaks the Responses API by default. The routes, the statuses of errors, the held-back `[DONE]` and the receipts would all be written again |
| **The root package and the proxy's handler, as the wheel has** | An auditor must read `phone/proxy` too, beyond the 30,000 lines of the phone |

The app pulls each piece of a response from the worker. So the worker knows whether the last one was taken, which the proxy can only infer from a socket's reset. An answer that came and was left unread keeps its seat, and the next request waits until that is on record.

## Node.js

- **Network.** With `node:https`, JavaScript would have had to follow the trust root's authorities and report heartbeats. Go's own TLS over a plain socket does both already. It costs one more pass of AES in WebAssembly. Only this way was built.
- **Lock.** Node.js has no `flock`. A lock that goes stale by age is lost by a paused process, which then writes an old state over a newer one. An abstract socket can be taken by any user, and is not shared between containers. So each contender listens on a socket file in the folder. The records are written by Go's `device.Dir`, which also notices a restored folder.

## A fault that loopback hid

All shared cases passed at the first run. Through an uplink of 250 KB/s, Chromium then sent every photo twice: a page sees no `102 Processing`, so the client took the upload for a dead relay.
Made-up heartbeats would have hidden a relay that really is dead. The transport now says that it hears none, and the client uses the rules that it has for stock relays.

| Photo | Sent before | Took | Sent after | Took | The link's least |
|---|---|---|---|---|---|
| 400 KB | 636 to 965 KB | 2.7 to 3.8 s | 416 to 426 KB | 1.9 to 2.0 s | 1.6 s |
| 3 MB | 5.9 MB | 24.2 s | 3.0 MB | 12.9 s | 12.0 s |

## A finalizer that cancelled live answers

The package cancels a response that the app has dropped, by a finalizer. That watched the `ReadableStream`, which in Chromium is only a wrapper: a minor collection frees it while the app still holds the response or a reader.
One of six questions typed into the chat page failed with `canceled: the response was dropped`, though none of 196 through OpenAI's SDK had. With a forced minor collection, five of five failed. A major one never showed it, nor did Node.js.

Deleting the finalizer would let a dropped answer keep its node. It now watches the stream's source, a plain object that the real stream holds. A dropped answer still frees its node, in Chromium and under Node.js.

## Size and time

Leaving out Go's HTTP/2, which neither transport uses, took the download from 3.48 to 3.37 MB with Brotli. QUIC, which neither can use, was a tenth of the rest. A constant in the two branches that reach it took the file from 19.85 to 17.96 MB, and from 4.90 to 4.50 MB with gzip.
Guarding the one call that makes the transport had gained nothing, since a field of its type keeps all its methods.

That shortens the download, and we could show no gain in the start. These are new devices, in ms, on four cores of a machine with a load average over 70. The two WebAssemblies ran in turn.

| Client | Runs | Start | First answer, with its tokens |
|---|---|---|---|
| The C library, which Swift calls | 5 | 4 to 9 | 28 to 33 |
| The wheel | 5 | 122 to 140 to import, and 8 to 11 | 35 to 41 |
| Chromium, with QUIC linked | 4 | 621 to 818 | 417 to 614 |
| Chromium, without | 4 | 558 to 714 | 441 to 555 |
| Node.js, with | 4 | 360 to 836 | 675 to 1,310 |
| Node.js, without | 4 | 652 to 765 | 873 to 1,322 |

We had guessed that some package's initialisation was slow. All of them together end after 130 ms, and none takes over 20. The profile of a start and two answers under Node.js is flat: its largest entry, the tokens' arithmetic, has 55 of about 1,000 ms.
That fits an engine that compiles each of 10,500 functions at its first call. Less code would help, and no one hot spot. Binaryen's optimiser was not tried.

The aim was that Chromium add under 40 ms to a question of 3 KB. **The first version missed that.** On a quiet machine it added 45, 39 and 51 ms. An earlier commit, run alternately, added 38 and 36 ms, and 339 in a run that held only the first question.
The mistake was a time limit of 4 s, which the browser's start used up, so each median is of at most twelve questions of a new worker. With 80 questions a run, at a load average of 75 to 125, it added 64 to 76 ms to Go's 14.

A trace of warm questions on that busy machine shows about 30 ms from the worker's receipt of one to its answer:

| Step | ms |
|---|---|
| Three updates of the state, each a Web Lock, two reads and a strict write | 10 |
| Two requests, with the servers' work | 10 |
| Verifying the bundle, and sealing | 7 |
| The rest | 3 |

So we cut the trips to the browser's storage. Builds ran side by side in a random order, with 80 questions each, at a load average of 140. These are whole questions' medians in two runs, in ms:

| Build | Median | Fastest tenth |
|---|---|---|
| Before | 59.6, 59.4 | 52.5, 51.2 |
| One read for all records | 59.2, 60.2 | 48.7, 51.2 |
| **That read made with the lock, no wait for a release, and one lock for two updates in a row** | 55.9, 56.1 | 46.3, 44.6 |
| The same in a Chromium with no DevTools attached | 52.6, 52.3 | 43.9, 42.6 |

We had expected the single read to gain the most, and alone it gained nothing here, and 3.6 ms in a third run. The last row shows that Playwright itself costs 3.5 ms. At 7 MB it costs 0.7 s. The benchmark now times Chromium both ways.
A lock passes on only once, or a tab with many open questions could starve the others.

What is left, in ms on that machine: the three strict writes 7, two locks with their reads 4.5, curve arithmetic 5, and the two requests 14. A relaxed write would save 1 ms each, and could bring back a spent redraw.
A state of 1 KB in place of 38 would save 0.7 ms each. WebCrypto's Ed25519 would be a second verifier. None of those was built.
Nor was a save that returns at once, and holds back every request and answer until it is durable. It would gain about 4 ms, and break the rule of `Storage` on which the redraw budget rests.
A profile that has the compiler inline the curve's multiplications took a signature from 0.41 and 0.44 ms to 0.30 in two runs, and gained nothing in a third. That is 1.5 ms a question, and it would depend on line numbers in Go's library.

With DevTools, Chromium now added 43, 41 and 38 ms at a load average of 95 to 200, and 37, 34 and 38 ms at 70 to 110. Without them it added 32, 32 and 35 ms in those last runs. So the margin is thin on a busy machine.

## An abort that looked like an answer's end

`fetch` fails an aborted body with an `AbortError`. OpenAI's SDK takes that for the app's own `stream.controller.abort()`, and ends its loop quietly. It passes on an app's signal without the reason, so `AbortSignal.timeout` did the same, and half an answer looked whole.
The body now fails with `canceled`. The SDK's helpers keep the `AbortError`: they throw by themselves, and any other error would pass by an app's `abort` listener and end Node.js as an unhandled rejection.
Vercel's `textStream` now throws at a timeout too. It still ends quietly if a piece is queued when the abort comes, since it then looks only at the signal.

## Under faults

For 25 s, three tabs and two Node.js processes that shared a folder asked streamed questions, while seven relays and gateways were killed in turn. All 164 answers were right.
So were 78 in another such run with tabs alone, and 193 from one tab that kept 24 questions open. In the run with tabs alone, each tab's first question took 9 s with its start, at a load average of 165.

After the changes to the lock and to aborts, three tabs and Node.js asked for 100 s through a rollout and three kills, and aborted a quarter of their questions at a random moment. Of 1,034 loops, 799 ended with the right answer and 235 threw `canceled`.
